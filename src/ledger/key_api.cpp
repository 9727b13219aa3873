#include "ledger/key_api.hpp"

#include <spdlog/spdlog.h>

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr std::string_view kNoMajority = "the ledger has no majority for this key";

/// What an operator has found out from the application's own records.
struct Resolution {
  State state = State::released;
  std::string answer;
};

Key find_key(const config::MeshConfig& config, const Keyring& keyring, const Json& fields) {
  std::string service = fields.value("service", "");
  if (service.empty() && config.services.size() == 1) service = config.services.front().name;
  if (std::ranges::find(config.services, service, &config::Service::name) == config.services.end()) {
    std::vector<std::string> names(config.services.size());
    std::ranges::transform(config.services, names.begin(), &config::Service::name);
    throw InputError("the service must be one of {}", fmt::join(names, ", "));
  }
  const std::string text = fields.value("key", "");
  const std::string_view key = text.starts_with('"') && text.ends_with('"') && text.size() > 1
                                   ? std::string_view(text).substr(1, text.size() - 2)
                                   : text;
  if (key.empty() || key.size() > kMaxKeyBytes) throw InputError("a key has 1 to {} bytes", kMaxKeyBytes);
  return keyring.key_of({.service = service, .key = key, .account = fields.value("account", "")});
}

Resolution read_resolution(const Json& fields, const EncodeAnswer& encode_answer) {
  const std::string outcome = fields.at("outcome");
  if (outcome == "not-run" && !fields.contains("answer")) return {State::released};
  if (outcome != "done") throw InputError(R"(the outcome must be "done", or "not-run" without an answer)");
  if (!fields.contains("answer")) return {State::done};
  const Json& answer = fields["answer"];
  const Response response{answer.at("status"), answer.value("content_type", "application/json"),
                          answer.at("body")};
  std::string encoded = encode_answer(response);
  if (encoded.size() > kMaxAnswerBytes)
    throw InputError("an answer may have {} bytes at most", kMaxAnswerBytes);
  return {State::answered, std::move(encoded)};
}

/// An operator's view of one key, as the voters knew it a moment ago.
class KeyView {
 public:
  KeyView(GatewayEnd& gateway, const ReadStatus& read_status, const Key& key, const Finding& finding)
      : gateway_(gateway), finding_(finding), leading_(leading_attempt(finding.rivals)) {
    if (leading_ == nullptr || leading_->state != State::answered || !read_status) return;
    const auto answer = gateway.keyring().open(key, leading_->binding(), finding.answer);
    if (answer) status_ = read_status(*answer);
    is_kept_ = status_.has_value();
  }

  [[nodiscard]] Response describe() const {
    if (is_answered()) {
      const bool replays =
          leading_->state > State::done && is_kept_ && Keyring::covers_all_fields(leading_->binding());
      Json state{{"state", replays ? "answered" : "done"}};
      if (status_) state["status"] = *status_;
      return Response::json(state);
    }
    if (!finding_.majority_heard) return Response::error(503, kNoMajority);
    if (leading_ == nullptr) return Response::json({{"state", "unused"}});
    const auto holder = gateway_.running_at(finding_.rivals);
    return Response::json(holder ? Json{{"state", "running"}, {"gateway", *holder}}
                                 : Json{{"state", "lost"}});
  }

  /// Why this resolution must not be applied, if so. One that has been applied already is no error.
  [[nodiscard]] std::optional<Response> objection(const Resolution& resolution) const {
    const auto conflict = [](std::string_view reason) { return Response::error(409, reason); };
    // The first voter that has an answer ends a look-up.
    const bool has_answer = is_answered() && leading_->state > State::done;
    if (has_answer ? is_failure() && !gateway_.available() : !finding_.majority_heard)
      return Response::error(503, kNoMajority);
    if (leading_ == nullptr)
      return resolution.state == State::released ? std::nullopt
                                                 : std::optional(conflict("no request holds this key"));
    if (resolution.state == State::answered && !Keyring::covers_all_fields(leading_->binding()))
      return conflict(
          "an earlier release stored this key, so no repeat can be given an answer; resolve it without one");
    if (is_answered()) {
      if (resolution.state != State::released || is_failure()) return std::nullopt;
      return conflict("the application has answered this request, and no error is stored for it");
    }
    const auto holder = gateway_.running_at(finding_.rivals);
    return holder ? std::optional(conflict(fmt::format("the request is still running at {}", *holder)))
                  : std::nullopt;
  }

  void apply(const Resolution& resolution) const {
    if (is_answered() && leading_->state > State::done) {
      if (is_failure() && resolution.state != State::done) set_answer_aside(resolution);
      return;
    }
    gateway_.resolve(finding_.rivals, resolution.state, resolution.answer);
  }

 private:
  /// No gateway's run makes this many attempts.
  static constexpr std::uint64_t kSuccessorStep = std::uint64_t{1} << 48;

  [[nodiscard]] bool is_answered() const { return leading_ != nullptr && leading_->state >= State::done; }
  /// Such an answer may have come from a proxy before the application. Any other shows that the request ran.
  [[nodiscard]] bool is_failure() const { return status_ >= 400 || status_ == 307 || status_ == 308; }

  // An attempt's answer cannot change, so another attempt takes its place: first, or the key would be free
  // between.
  void set_answer_aside(const Resolution& resolution) const {
    if (resolution.state == State::answered) {
      Ticket successor{*leading_};
      successor.attempt.number += kSuccessorStep;
      gateway_.settle(successor, State::answered, resolution.answer);
    }
    gateway_.settle({*leading_}, State::freed);
  }

  GatewayEnd& gateway_;
  const Finding& finding_;
  const Attempt* leading_;
  std::optional<int> status_;
  bool is_kept_ = true;
};

}  // namespace

void add_key_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer, ReadStatus read_status) {
  const auto look_up = [&gateway, read_status = std::move(read_status)](const Key& key, const auto& on_view) {
    gateway.look_up(key, [&gateway, read_status, key, on_view](const Finding& finding) {
      on_view(KeyView(gateway, read_status, key, finding));
    });
  };
  const auto show = [look_up](const Key& key, const http::Respond& respond) {
    look_up(key, [respond](const KeyView& view) { respond(view.describe()); });
  };
  node.api().add("GET", "/v1/ledger/key",
                 [&node, &gateway, show](const http::Request& request, const http::Respond& respond) {
                   show(find_key(node.config(), gateway.keyring(), request.query), respond);
                 });
  auto on_resolve = [&node, &gateway, look_up, show, encode = std::move(encode_answer)](
                        const http::Request& request, const http::Respond& respond) {
    const Json fields = request.json();
    const Key key = find_key(node.config(), gateway.keyring(), fields);
    const Resolution resolution = read_resolution(fields, encode);
    spdlog::info("{} resolves the key {} as {}", request.user, fields.at("key").dump(),
                 fields.at("outcome").dump());
    look_up(key, [show, key, resolution, respond](const KeyView& view) {
      if (const auto refusal = view.objection(resolution)) return respond(*refusal);
      view.apply(resolution);
      show(key, respond);  // a voter answers this only when it has stored the updates sent before
    });
  };
  node.api().add("POST", "/v1/ledger/resolve", std::move(on_resolve));
}

}  // namespace seawall::ledger
