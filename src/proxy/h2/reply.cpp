#include "proxy/h2/reply.hpp"

#include "proxy/h2/frames.hpp"
#include "proxy/http/grpc.hpp"

namespace seawall::proxy {

void H2Reply::send_head(Head& head, std::optional<std::uint64_t> length, bool has_body) {
  sent_bytes_ += kFrameHeaderBytes;
  for (const Field& field : head.fields) sent_bytes_ += field.name.size() + field.value.size();
  channel_.send_head(head, length, has_body);
  if (channel_.was_reset()) broken_ = Ending::broken;
}

Task<Next> H2Reply::send_whole(Answer answer) {
  Head& head = answer.head;
  add_date(head);
  mark_begun(head);
  if (request_.head().method == "HEAD" || head.status == 204 || head.status == 304) {
    if (head.status == 204) head.remove("Content-Length");
    send_head(head, std::nullopt, false);
    co_return next();
  }
  head.remove("Content-Length");
  const bool has_body = !answer.body.empty() || !answer.trailers.empty();
  // Some clients stop at a stated length, and would miss the trailers.
  const bool states_length = answer.trailers.empty() && !is_grpc(head);
  send_head(head, states_length ? std::optional(answer.body.size()) : std::nullopt, has_body);
  if (has_body) co_await send_part(answer.body, true, kClientPatience, answer.trailers);
  co_return next();
}

Task<Next> H2Reply::refuse(Refusal refusal, Ending /*ending*/) {
  if (refusal == Refusal::gateway_busy) move_on();
  Answer answer = answer_for(refusal);
  if (!is_grpc(request_.head())) co_return co_await send_whole(std::move(answer));
  add_date(answer.head);
  mark_begun(answer.head);
  make_grpc_refusal(answer.head, refusal);
  send_head(answer.head, std::nullopt, false);
  co_return next();
}

Task<> H2Reply::send_interim(const Head& head) {
  Head interim = head;
  interim.remove("Content-Length");
  send_head(interim, std::nullopt, true);
  co_return;
}

Stream& H2Reply::begin_tunnel(Head /*head*/) {
  channel_.abort();
  return request_.stream();
}

void H2Reply::begin(Head head, std::optional<std::uint64_t> length) {
  is_endless_ = proxy::is_endless(head);
  is_open_ended_ = !length;
  mark_begun(head);
  head.remove("Content-Length");
  send_head(head, length, true);
}

void H2Reply::offer_part(std::string_view& part) {
  if (broken_) return;
  const size_t size = part.size();
  is_blocked_ = request_.stream().try_send(part) == Io::blocked;
  sent_bytes_ += size - part.size();
}

Task<Next> H2Reply::send_part(std::string_view part, bool is_last, Duration patience,
                              const std::vector<Field>& trailers) {
  if (broken_) co_return broken_;
  sent_bytes_ += part.size();
  Io result = request_.stream().try_send(part);
  if (result == Io::blocked) {
    const std::function<bool()> meanwhile = [this] {
      const bool has_uploaded = while_blocked && while_blocked();
      return channel_.has_connection_moved() || has_uploaded;
    };
    is_blocked_ = true;
    result = co_await request_.stream().send(part, patience, &meanwhile);
  }
  is_blocked_ = false;
  if (result != Io::done || channel_.was_reset()) {
    sent_bytes_ -= part.size();
    broken_ = result == Io::blocked ? Ending::stalled : Ending::broken;
    channel_.abort();
  } else if (is_last) {
    channel_.set_trailers(trailers);
    channel_.shutdown();
  }
  co_return broken_;
}

}  // namespace seawall::proxy
