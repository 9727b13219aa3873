#include "ledger/key_api.hpp"

#include <spdlog/spdlog.h>

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr std::string_view kNoMajority = "the ledger has no majority for this key";

/// What an operator has found out from the application's own records.
struct Resolution {
  State state = RELEASED;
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
  if (outcome == "not-run" && !fields.contains("answer")) return {RELEASED};
  if (outcome != "done") throw InputError(R"(the outcome must be "done", or "not-run" without an answer)");
  if (!fields.contains("answer")) return {DONE};
  const Json& answer = fields["answer"];
  const Response response{answer.at("status"), answer.value("content_type", "application/json"),
                          answer.at("body")};
  std::string encoded = encode_answer(response);
  if (encoded.size() > kMaxAnswerBytes)
    throw InputError("an answer may have {} bytes at most", kMaxAnswerBytes);
  return {ANSWERED, std::move(encoded)};
}

/// The gateway that may still be sending the request.
std::optional<std::string> running_at(const Finding& finding, const GatewayEnd& gateway) {
  for (const Attempt& attempt : finding.record.attempts()) {
    auto name = attempt.state() == CLAIMED ? gateway.running_gateway(attempt.owner_run()) : std::nullopt;
    if (name) return name;
  }
  return std::nullopt;
}

Response describe(const Finding& finding, const GatewayEnd& gateway) {
  const Attempt* leading = leading_attempt(finding.record);
  if (leading != nullptr && leading->state() >= DONE) {
    return Response::json({{"state", leading->state() == DONE ? "done" : "answered"}});
  }
  if (!finding.majority_heard) return Response::error(503, kNoMajority);
  if (leading == nullptr) return Response::json({{"state", "unused"}});
  const auto holder = running_at(finding, gateway);
  return Response::json(holder ? Json{{"state", "running"}, {"gateway", *holder}} : Json{{"state", "lost"}});
}

/// Why this resolution must not be applied, if so. One that has been applied already is no error.
std::optional<std::string> objection(const Finding& finding, const Resolution& resolution,
                                     const GatewayEnd& gateway) {
  const Attempt* leading = leading_attempt(finding.record);
  if (leading == nullptr) {
    return resolution.state == RELEASED ? std::nullopt : std::optional("no request holds this key");
  }
  if (leading->state() >= DONE) {
    return resolution.state >= DONE ? std::nullopt
                                    : std::optional("the application has answered this request");
  }
  const auto holder = running_at(finding, gateway);
  return holder ? std::optional(fmt::format("the request is still running at {}", *holder)) : std::nullopt;
}

void resolve(GatewayEnd& gateway, const Key& key, const Resolution& resolution, const Finding& finding,
             const http::Respond& respond) {
  const Attempt* leading = leading_attempt(finding.record);
  const bool answered = leading != nullptr && leading->state() > DONE;
  if (answered && resolution.state >= DONE) return respond(describe(finding, gateway));
  if (!finding.majority_heard && !answered) return respond(Response::error(503, kNoMajority));
  if (const auto reason = objection(finding, resolution, gateway))
    return respond(Response::error(409, *reason));
  for (const Attempt& attempt : finding.record.attempts()) {
    const bool is_open = attempt.state() != RELEASED && attempt.state() < resolution.state;
    if (is_open && (resolution.state == RELEASED || &attempt == leading)) {
      gateway.settle({key, attempt}, resolution.state, resolution.answer);
    }
  }
  // A voter answers this only when it has stored the updates sent before.
  gateway.look_up(key, [&gateway, respond](const Finding& after) { respond(describe(after, gateway)); });
}

}  // namespace

void add_key_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer) {
  node.api().add(
      "GET", "/v1/ledger/key", [&node, &gateway](const http::Request& request, http::Respond respond) {
        gateway.look_up(find_key(node.config(), gateway.keyring(), request.query),
                        [&gateway, respond](const Finding& finding) { respond(describe(finding, gateway)); });
      });
  auto on_resolve = [&node, &gateway, encode = std::move(encode_answer)](const http::Request& request,
                                                                         http::Respond respond) {
    const Json fields = request.json();
    const Key key = find_key(node.config(), gateway.keyring(), fields);
    const Resolution resolution = read_resolution(fields, encode);
    spdlog::info("{} resolves the key {} as {}", request.user, fields.at("key").dump(),
                 fields.at("outcome").dump());
    gateway.look_up(key, [&gateway, key, resolution, respond](const Finding& finding) {
      resolve(gateway, key, resolution, finding, respond);
    });
  };
  node.api().add("POST", "/v1/ledger/resolve", std::move(on_resolve));
}

}  // namespace seawall::ledger
