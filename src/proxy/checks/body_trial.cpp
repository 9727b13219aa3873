#include "proxy/checks/body_trial.hpp"

#include <array>

namespace seawall::proxy {
namespace {

/// Some servers drop the bytes that they have read with a head, and no others.
constexpr Duration kBodyDelay = 20ms;
/// No request line can begin with it.
constexpr std::string_view kBody = R"({ "seawall": "trial" })";

struct Wording {
  std::string_view name;
  std::string_view explanation;
};
constexpr auto kWordings = std::to_array<Wording>({
    {"passed", "skips unread bodies"},
    {"unanswered", "could not be asked, gave a 5xx, or did not answer in time"},
    {"closes", "closed the connection"},
    {"keeps_body", "gave another status behind an unread body"},
    {"ignores_length", "did not say 400 to two different lengths"},
});

/// Each step returns false once the trial has failed, and leaves the reason in `result`.
struct Trial {
  Task<bool> run(bool delays_body) {
    if (!co_await connection.take_permit()) co_return false;
    if (!co_await connection.connect()) co_return false;
    if (!co_await send_body(delays_body)) co_return false;
    const int usual = status();
    // Servers close after such an error, which drops the body, and a proxy in front of them hides that.
    if (usual >= 500) co_return fail(TrialResult::unanswered);

    if (!co_await ask(unsent_body + request({}))) co_return false;
    if (status() != usual) co_return fail(TrialResult::keeps_body);
    if (!co_await finish_answer()) co_return false;

    const std::string ambiguous = request({{"Content-Length", "2"}, {"Content-Length", "3"}}) + "{} ";
    if (!co_await ask(ambiguous)) co_return false;
    // An application may say 400 to every request of the trial. Only its server then closes as well.
    if (status() != 400 || (usual == 400 && connection.answer().keeps_alive()))
      co_return fail(TrialResult::ignores_length);
    result = TrialResult::passed;
    co_return true;
  }

  Task<bool> send_body(bool is_delayed) {
    std::string bytes =
        request({{"Content-Type", "application/json"}, {"Content-Length", std::to_string(kBody.size())}});
    if (!is_delayed) bytes += kBody;
    if (!succeeded(co_await connection.begin_request(bytes))) co_return false;
    if (is_delayed && co_await connection.read_answer(Clock::now() + kBodyDelay, true) == Io::done) {
      unsent_body = kBody;  // some servers lose a request that they read while they skip a body
    } else if (is_delayed) {
      co_await connection.stream().send(kBody, kCheckTimeout);  // the answer shows any failure
    }
    co_return co_await finish_answer();
  }

  /// Up to the answer's head.
  Task<bool> ask(std::string bytes) {
    if (!co_await connection.take_permit()) co_return false;
    if (!connection.stream().is_quiet() || !connection.stream().input.empty())
      co_return fail(connection.stream().input.empty() ? TrialResult::closes : TrialResult::keeps_body);
    if (!succeeded(co_await connection.begin_request(bytes))) co_return false;
    co_return succeeded(co_await connection.read_answer(Clock::now() + kCheckTimeout, false));
  }

  Task<bool> finish_answer() {
    if (!succeeded(co_await connection.read_answer(Clock::now() + kCheckTimeout, true))) co_return false;
    has_announced_close = !connection.answer().keeps_alive();
    co_return !has_announced_close || fail(TrialResult::closes);
  }

  [[nodiscard]] std::string request(const std::vector<Field>& more) const {
    Head head{.method = "OPTIONS", .target = "/seawall-trial", .fields = fields};
    head.fields.insert(head.fields.end(), more.begin(), more.end());
    std::string bytes;
    write_head(bytes, head, {});
    return bytes;
  }

  [[nodiscard]] int status() const { return connection.answer().head().status; }

  bool succeeded(Io io) {
    return io == Io::done || fail(io == Io::blocked ? TrialResult::unanswered : TrialResult::closes);
  }

  bool fail(TrialResult reason) {
    result = reason;
    return false;
  }

  CheckConnection& connection;
  const std::vector<Field>& fields;
  TrialResult result = TrialResult::unanswered;
  std::string unsent_body;
  bool has_announced_close = false;
};

}  // namespace

std::string_view to_string(TrialResult result) {
  return kWordings.at(static_cast<size_t>(result)).name;
}

std::string_view explain(TrialResult result) {
  return kWordings.at(static_cast<size_t>(result)).explanation;
}

Task<TrialResult> try_unread_body(CheckConnection& connection, std::vector<Field> fields) {
  Trial late{connection, fields};
  co_await late.run(true);
  connection.close();
  if (!late.has_announced_close) co_return late.result;
  // A sound server may prefer closing to waiting for a body, and still skip one that it has.
  Trial prompt{connection, fields};
  co_await prompt.run(false);
  connection.close();
  co_return prompt.result;
}

}  // namespace seawall::proxy
