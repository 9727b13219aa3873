#include "rollout/api/routes.hpp"

#include <absl/strings/numbers.h>

#include "base/error.hpp"
#include "rules/text.hpp"
#include "store/checksums.hpp"

namespace seawall::rollout::api {
namespace {

constexpr size_t kMaxOpenCalls = 10'000;
constexpr size_t kMaxParameterBytes = 256;

}  // namespace

Parameters::Parameters(const http::Query& query, const std::vector<std::string_view>& known) : query_(query) {
  for (const auto& [name, value] : query) {
    if (std::ranges::find(known, name) == known.end()) {
      throw InputError("{} is not a parameter of this call, which takes: {}", rules::quote(name),
                       fmt::join(known, ", "));
    }
    if (value.size() > kMaxParameterBytes)
      throw InputError("{} is over {} bytes long", name, kMaxParameterBytes);
  }
}

std::string Parameters::text(const std::string& name, std::string_view fallback) const {
  return has(name) ? query_.at(name) : std::string(fallback);
}

bool Parameters::flag(const std::string& name) const {
  const std::string value = text(name, "false");
  bool flag = true;
  if (!value.empty() && !absl::SimpleAtob(value, &flag)) throw InputError("{} must be true or false", name);
  return flag;
}

std::uint64_t Parameters::number(const std::string& name, std::uint64_t fallback, std::uint64_t max) const {
  std::uint64_t number = fallback;
  if (has(name) && (!absl::SimpleAtoi(text(name), &number) || number > max)) {
    throw InputError("{} must be a whole number from 0 to {}", name, max);
  }
  return number;
}

Duration Parameters::patience() const {
  return std::chrono::seconds(number("timeout_s", 20, 60));
}

void Routes::add(const std::string& method, const std::string& path, std::vector<std::string_view> parameters,
                 std::function<void(const Call&)> handler) {
  const auto handle = [this, known = std::move(parameters), handler = std::move(handler)](
                          const http::Request& request, const http::Respond& respond) {
    if (leader() == nullptr) return respond(http::Response::error(503, logic_.obstacle()));
    const bool is_write = request.method != "GET";
    if (is_write && !store_.takes_writes()) return respond(http::Response::error(503, store::kUnsafeToWrite));
    if (open_calls_.size() >= kMaxOpenCalls)
      return respond(http::Response::error(429, "too many calls are waiting"));
    const std::uint64_t number = next_call_++;
    open_calls_[number] = {respond, is_write};
    // An acknowledgement stays true, whoever leads by now.
    const bool may_be_stale = !is_write && request.path != "/v1/rules/version";
    const http::Respond once = [this, number, may_be_stale](http::Response response) {
      if (!may_be_stale || response.status != 200) return finish(number, std::move(response));
      unconfirmed_.emplace(number, std::move(response));
      confirm_reads();
    };
    try {
      handler({request, Parameters(request.query, known), *leader(), logic_.knows_clients(), once});
    } catch (...) {
      if (open_calls_.erase(number) > 0) throw;  // for the router to answer
    }
  };
  node_.api().add(method, path, handle);
}

void Routes::finish(std::uint64_t number, http::Response response) {
  if (auto call = open_calls_.extract(number)) call.mapped().respond(std::move(response));
}

void Routes::confirm_reads() {
  if (unconfirmed_.empty() || !confirming_.empty()) return;
  confirming_.swap(unconfirmed_);
  store_.read(store::kTermKey, lifetime_.guard([this](const std::optional<std::vector<store::Entry>>& held) {
    const auto term = store_.term();
    const bool leads = term && held && !held->empty() && held->front().value == std::to_string(term->value);
    for (auto& [number, response] : std::exchange(confirming_, {}))
      finish(number, leads ? std::move(response) : http::Response::error(503, "the leader is changing"));
    confirm_reads();
  }));
}

void Routes::abandon_calls() {
  for (const auto& [number, call] : std::exchange(open_calls_, {})) {
    call.respond(http::Response::error(503, "the leader changed; repeat the call, with the same id"));
  }
}

void Routes::abandon_stuck_writes() {
  if (open_calls_.empty() || store_.takes_writes()) return;
  for (auto& [number, call] : std::exchange(open_calls_, {})) {
    if (call.is_write) {
      call.respond(http::Response::error(503, store::kUnsafeToWrite));
    } else {
      open_calls_[number] = std::move(call);
    }
  }
}

std::string Routes::unheard() const {
  std::vector<std::string> names;
  for (const NodeId id : logic_.unheard()) {
    if (const config::Member* member = node_.config().find_member(id)) names.push_back(member->name);
  }
  return names.empty() ? "gateways with their disks" : fmt::to_string(fmt::join(names, " and "));
}

std::string Routes::doubt() const {
  if (leader()->is_on_hold()) return "the rules are on hold: sites enforce rules that the store has lost";
  if (leader()->is_checked()) return "";
  return fmt::format(
      "the store may have lost rules until it has heard from {}; if they are gone, run `seawall rules "
      "resume`",
      unheard());
}

std::optional<http::Response> Routes::refuse_copy() const {
  if (leader() == nullptr) return http::Response::error(503, logic_.obstacle());
  if (leader()->is_on_hold()) {
    return http::Response::error(
        409, "the store has lost its rules, and gives no backup until `seawall rules restore` or `resume`");
  }
  if (!leader()->is_checked()) return http::Response::error(503, doubt());
  return std::nullopt;
}

std::optional<http::Response> Routes::refuse_backup() const {
  if (auto refusal = refuse_copy()) return refusal;
  if (leader()->is_proven()) return std::nullopt;
  return http::Response::error(503, fmt::format("a gateway or site that is down may know of rules that the "
                                                "store lacks; start {}, or run `seawall rules resume`",
                                                unheard()));
}

http::Json summarise(const Leader& leader) {
  return {{"version", leader.head().value},
          {"released", leader.released().value},
          {"acknowledged", leader.acknowledged().value},
          {"rules", leader.editor().rule_count()},
          {"capacity", leader.capacity().rules},
          {"on_hold", leader.is_on_hold()},
          {"lag_s", to_seconds(leader.lag())}};
}

http::Json describe_effect(const stored::Receipt& receipt) {
  return {
      {"version", receipt.version()}, {"added", receipt.added()},         {"replaced", receipt.replaced()},
      {"removed", receipt.removed()}, {"unchanged", receipt.unchanged()}, {"protected", receipt.left_out()},
      {"kept", receipt.kept()}};
}

}  // namespace seawall::rollout::api
