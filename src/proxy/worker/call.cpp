#include "proxy/worker/call.hpp"

#include <charconv>

namespace seawall::proxy {
namespace {

/// Longer than a delayed acknowledgement takes, and shorter than a retransmission.
constexpr Duration kArrivalCheck = 100ms;

std::optional<Duration> announced_idle_timeout(const Head& head) {
  const std::string* keep_alive = head.find("Keep-Alive");
  if (keep_alive == nullptr) return std::nullopt;
  constexpr std::string_view kKey = "timeout=";
  for (const std::string_view item : list_items(*keep_alive)) {
    std::uint16_t seconds = 0;
    if (starts_ignoring_case(item, kKey) &&
        std::from_chars(item.begin() + kKey.size(), item.end(), seconds).ec == std::errc()) {
      return seconds * 1s;
    }
  }
  return std::nullopt;
}

}  // namespace

Call::Call(Context& context, Fiber& fiber, Stream& application, IncomingRequest& request)
    : context_(context),
      fiber_(fiber),
      application_(application),
      request_(request),
      framing_(request.parser().framing()),
      answer_(Parser::for_answer(request.head().method, sender_of(application))) {
  // A body that is already whole gets a plain length, which every application understands.
  if (framing_.kind == Framing::Kind::chunked && !request.is_long() && request.parser().trailers().empty())
    framing_ = Framing::of_length(request.start_of_body().size());
  write_head(outgoing_, request.head(), framing_);
  write_body(outgoing_, request.start_of_body(), framing_, false);
  take_tail();
  request_.restart_clock();
}

void Call::take_tail() {
  Parser& parser = request_.parser();
  write_body(outgoing_, request_.tail(), framing_, parser.done(), parser.trailers());
  request_.tail().clear();
  unsent_ = outgoing_;
}

bool Call::upload() {
  bool moved = false;
  while (is_uploading_) {
    const size_t before = unsent_.size();
    const Io result = application_.try_send(unsent_);
    moved |= unsent_.size() < before;
    if (result == Io::blocked) {
      was_held_up_ = true;
      break;
    }
    if (std::exchange(was_held_up_, false)) request_.restart_clock();
    sent_whole_ = result == Io::done && request_.parser().done();
    if (sent_whole_ && on_written) {
      on_written();
      next_check_ = Clock::now() + kArrivalCheck;
    }
    is_uploading_ = result == Io::done && !sent_whole_;  // after a failure an answer may still be there
    outgoing_.clear();
    if (!is_uploading_ || request_.client().must_give_way()) break;
    bool blocked = false;
    client_trouble_ = request_.read_tail(blocked);
    if (client_trouble_) {
      is_uploading_ = false;
      upload_was_cut_ = !answer_.done();
      if (has_final_head_) application_.finish_sending();  // or it would wait for the rest
    }
    if (blocked || client_trouble_) break;
    take_tail();
  }
  return moved;
}

// A probe may overtake a request that has to be sent again, so that counts as written anew.
void Call::check_arrival() {
  const bool is_lost = application_.has_bytes_in_flight();
  if (std::exchange(was_lost_, is_lost) || is_lost) on_written();
  next_check_ = is_lost ? Clock::now() + kArrivalCheck : Instant::max();
}

void Call::parse() {
  application_.input.consume(answer_.feed(application_.input.view()));
  if (!has_final_head_ && answer_.state() != Parser::State::in_head && answer_.head().status >= 200) {
    has_final_head_ = true;
    idle_timeout_ = announced_idle_timeout(answer_.head());
  }
  if (on_reusable && has_final_head_ && answer_.done() && sent_whole_ && answer_.keeps_alive() &&
      application_.input.empty())
    on_reusable(idle_timeout_);
}

Io Call::try_read() {
  if (application_.must_give_way()) return Io::blocked;
  const Io result = application_.try_receive();
  if (result == Io::done) parse();
  if (result == Io::closed) answer_.feed_end();
  if (answer_.failed()) return Io::failed;
  return result == Io::closed ? Io::done : result;
}

Task<std::optional<Trouble>> Call::read_head() {
  if (answer_.done()) {
    answer_ = Parser::for_answer(request_.head().method, sender_of(application_));
    parse();
  }
  Instant deadline = Clock::now() + context_.application_timeout;
  while (answer_.state() == Parser::State::in_head) {
    if (upload()) deadline = Clock::now() + context_.application_timeout;
    const Io result = try_read();
    if (result == Io::failed) co_return Trouble{Refusal::outcome_unknown};
    if (result == Io::done) continue;
    if (client_trouble_) co_return client_trouble_;
    const bool awaits_client = is_uploading_ && unsent_.empty();
    if (next_check_ < deadline) {
      if (!co_await fiber_.wait(next_check_)) check_arrival();
    } else if (!co_await fiber_.wait(awaits_client ? request_.deadline() : deadline)) {
      co_return awaits_client ? Trouble{Refusal::too_slow, Ending::stalled}
                              : Trouble{Refusal::application_timeout};
    }
  }
  const int status = answer_.head().status;
  if (answer_.failed() || status < 100 || status > 599) co_return Trouble{Refusal::outcome_unknown};
  if (client_trouble_ && !answer_.done()) application_.finish_sending();
  co_return std::nullopt;
}

Task<Io> Call::read_more(Instant until, Duration patience, bool for_client) {
  Instant deadline = Clock::now() + patience;
  while (true) {
    if (upload()) deadline = Clock::now() + patience;
    if (const Io result = try_read(); result != Io::blocked) co_return result;
    if (for_client && request_.client().was_reset()) co_return Io::failed;
    if (!co_await fiber_.wait(std::min(until, deadline)))
      co_return until < deadline ? Io::blocked : Io::failed;
  }
}

Task<> Call::finish_upload() {
  Instant deadline = Clock::now() + context_.application_timeout;
  while (true) {
    if (upload()) deadline = Clock::now() + context_.application_timeout;
    if (!is_uploading_ ||
        !co_await fiber_.wait(std::min(deadline, unsent_.empty() ? request_.deadline() : deadline)))
      co_return;
  }
}

}  // namespace seawall::proxy
