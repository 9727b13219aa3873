#include "proxy/h1/reply.hpp"

namespace seawall::proxy {

Task<Next> H1Reply::send_whole(Answer answer) {
  if (request_.head().version < 11) answer.trailers.clear();
  add_date(answer.head);
  settle_connection(answer.head);
  write_answer(unsent_, std::exchange(answer, {}), request_.head().method);
  co_await flush(kClientPatience);
  co_return next();
}

Task<Next> H1Reply::refuse(Refusal refusal, Ending ending) {
  if (detour::Pipe* pipe = client_.pipe()) {  // a guest's home answers its client
    pipe->close(to_string(refusal));
    co_return Ending::finished;
  }
  // A client that has closed may never read this, so nothing behind it may be carried out.
  if (closes_connection(refusal) || client_.is_closing()) end_with(ending);
  co_return co_await send_whole(answer_for(refusal));
}

Task<> H1Reply::send_interim(const Head& head) {
  if (request_.head().version < 11) co_return;
  write_head(unsent_, head, {Framing::Kind::until_close});
  co_await flush(kClientPatience);
}

Stream& H1Reply::begin_tunnel(Head head) {
  mark_begun(head);
  resume_tunnel();
  write_head(unsent_, head, framing_);
  return client_;
}

void H1Reply::resume_tunnel() {
  is_endless_ = true;
  framing_.kind = Framing::Kind::until_close;
  next_ = Ending::finished;
}

void H1Reply::begin(Head head, std::optional<std::uint64_t> length) {
  is_endless_ = proxy::is_endless(head);
  if (length) {
    framing_ = Framing::of_length(*length);
  } else if (request_.head().version >= 11) {
    framing_.kind = Framing::Kind::chunked;
  } else {  // only a reset can tell an HTTP/1.0 client that such an answer was cut
    framing_.kind = Framing::Kind::until_close;
    next_ = Ending::finished;
    client_.reset_on_close(true);
  }
  settle_connection(head);
  write_head(unsent_, head, framing_);
}

void H1Reply::offer_part(std::string_view& part) {
  while (!broken_) {
    std::string_view rest = unsent_;
    const Io result = client_.try_send(rest);
    sent_bytes_ += unsent_.size() - rest.size();
    unsent_.erase(0, unsent_.size() - rest.size());
    is_blocked_ = result == Io::blocked;
    if (result == Io::failed) broken_ = Ending::broken;
    if (result != Io::done || part.empty()) return;
    const std::string_view piece = part.substr(0, kReadBytes);
    write_body(unsent_, piece, framing_, false);
    part.remove_prefix(piece.size());
  }
}

Task<Next> H1Reply::send_part(std::string_view part, bool is_last, Duration patience,
                              const std::vector<Field>& trailers) {
  if (is_last && framing_.kind == Framing::Kind::length) client_.set_trailers(trailers);
  write_body(unsent_, part, framing_, is_last, trailers);
  const Next broken = co_await flush(patience);
  if (!broken && is_last && framing_.kind == Framing::Kind::until_close) client_.reset_on_close(false);
  co_return broken;
}

Task<Next> H1Reply::flush(Duration patience) {
  // A guest's progress shows only in large steps. Its home sees each byte, and closes the pipe on a stall.
  if (client_.pipe() != nullptr && patience == kClientPatience)
    patience = std::max(patience, context_.idle_timeout);
  if (!broken_) {
    is_blocked_ = true;  // others see this only if send() has to wait
    const Io result = co_await client_.send(unsent_, patience, while_blocked ? &while_blocked : nullptr);
    is_blocked_ = false;
    if (result == Io::done) sent_bytes_ += unsent_.size();
    if (result != Io::done) broken_ = result == Io::blocked ? Ending::stalled : Ending::broken;
  }
  unsent_.clear();
  co_return broken_;
}

void H1Reply::settle_connection(Head& head) {
  mark_begun(head);
  // curl would stop sending at a Connection: close, though the application reads on.
  if (head.status < 300 && !request_.is_whole() && request_.head().version >= 11) return;
  const bool reusable = request_.leaves_connection_usable();
  // Closing can wait for a request that the client has already sent behind this one.
  const bool should_move = moves_on_ || context_.conditions.draining();
  if (!next_ && (!reusable || (should_move && client_.input.empty() && client_.is_quiet())))
    next_ = Ending::finished;
  if (next_) {
    head.fields.push_back({"Connection", "close"});
  } else if (request_.head().version < 11) {
    head.fields.push_back({"Connection", "keep-alive"});
  }
}

}  // namespace seawall::proxy
