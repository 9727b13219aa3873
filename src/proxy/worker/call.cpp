#include "proxy/worker/call.hpp"

#include <charconv>

namespace seawall::proxy {
namespace {

constexpr int kMaxInterimAnswers = 16;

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

Call::Call(Context& context, Fiber& fiber, Pool::Lease& lease, IncomingRequest& request)
    : context_(context),
      fiber_(fiber),
      lease_(lease),
      application_(lease.stream()),
      request_(request),
      answer_(Parser::for_answer(request.head().method)) {}

void Call::parse() {
  while (true) {
    application_.input.consume(answer_.feed(application_.input.view()));
    const int status = answer_.head().status;
    const bool is_interim = answer_.done() && status / 100 == 1 && status != 101;
    if (!is_interim || ++interim_answers_ > kMaxInterimAnswers) return;
    answer_ = Parser::for_answer(request_.head().method);
  }
}

bool Call::interrupted() {
  Io result = Io::done;
  while (answer_.state() == Parser::State::in_head && (result = application_.try_receive()) == Io::done)
    parse();
  return result != Io::blocked;
}

Task<std::optional<Trouble>> Call::send_request() {
  // A body that is already whole gets a plain length, which every application understands.
  Framing framing = request_.parser().framing();
  if (framing.kind == Framing::Kind::chunked && !request_.is_long()) {
    framing = Framing::of_length(request_.start_of_body().size());
  }
  std::string bytes;
  write_head(bytes, request_.head(), framing);
  write_body(bytes, request_.start_of_body(), framing, false);
  request_.restart_clock();
  while (true) {
    write_body(bytes, request_.tail(), framing, request_.parser().done());
    request_.tail().clear();
    std::string_view unsent = bytes;
    for (Io result = Io::blocked; (result = application_.try_send(unsent)) != Io::done;) {
      if (result == Io::failed || interrupted()) co_return std::nullopt;  // an answer may still be there
      if (!co_await fiber_.wait(Clock::now() + context_.application_timeout)) {
        co_return Trouble{Refusal::application_timeout};
      }
      request_.restart_clock();
    }
    sent_whole_ = request_.parser().done();
    if (sent_whole_) co_return std::nullopt;
    bytes.clear();
    if (request_.client().must_give_way()) co_await fiber_.wait(Fiber::kNever);
    bool blocked = false;
    if (const auto trouble = request_.read_tail(blocked)) co_return trouble;
    if (interrupted()) co_return std::nullopt;
    if (blocked && !co_await fiber_.wait(request_.deadline())) {
      co_return Trouble{Refusal::too_slow, Ending::stalled};
    }
  }
}

Task<std::optional<Trouble>> Call::send_and_read_head() {
  if (const auto trouble = co_await send_request()) co_return trouble;
  const Instant deadline = Clock::now() + context_.application_timeout;
  while (answer_.state() == Parser::State::in_head) {
    const Io result = co_await application_.receive(deadline);
    if (result == Io::blocked) co_return Trouble{Refusal::application_timeout};
    if (result != Io::done) co_return Trouble{Refusal::outcome_unknown};
    parse();
  }
  const int status = answer_.head().status;
  if (answer_.failed() || status < 200 || status > 599) co_return Trouble{Refusal::outcome_unknown};
  idle_timeout_ = announced_idle_timeout(answer_.head());
  co_return std::nullopt;
}

Task<bool> Call::read_more() {
  const Io result = co_await application_.receive(Clock::now() + context_.application_timeout);
  if (result == Io::done) {
    application_.input.consume(answer_.feed(application_.input.view()));
  } else if (result == Io::closed) {
    answer_.feed_end();
  } else {
    co_return false;
  }
  co_return !answer_.failed();
}

void Call::finish() {
  if (sent_whole_ && answer_.keeps_alive() && application_.input.empty()) lease_.give_back(idle_timeout_);
}

}  // namespace seawall::proxy
