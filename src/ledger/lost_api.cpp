#include "ledger/lost_api.hpp"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr size_t kMaxKeys = 1000;  // in one call

using Findings = std::map<Key, Finding>;

std::string id_of(const Key& key) {
  return absl::BytesToHexString(std::string(as_text(key)));
}

Key parse_id(const std::string& id) {
  const bool is_hex = id.size() == 2 * sizeof(Key) &&
                      std::ranges::all_of(id, [](unsigned char c) { return std::isxdigit(c) != 0; });
  if (!is_hex) throw InputError("an id has 32 hex digits");
  return *parse_key(absl::HexStringToBytes(id));
}

void look_up_all(GatewayEnd& gateway, const std::set<Key>& keys,
                 std::function<void(const Findings&)> on_findings) {
  if (keys.empty()) return on_findings({});
  const auto shared =
      std::make_shared<std::pair<Findings, decltype(on_findings)>>(Findings(), std::move(on_findings));
  for (const Key& key : keys) {
    gateway.look_up(key, [shared, key, count = keys.size()](Finding finding) {
      shared->first[key] = std::move(finding);
      if (shared->first.size() == count) shared->second(shared->first);
    });
  }
}

/// Empty if the key's outcome is lost.
std::string_view why_not_lost(const GatewayEnd& gateway, const Finding& finding) {
  const Attempt* leading = leading_attempt(finding.rivals);
  if (leading != nullptr && !leading->is_open()) return "the application has answered this request";
  if (!finding.majority_heard) return "the ledger has no majority for this key";
  if (leading == nullptr) return "no request holds this key";
  return gateway.running_at(finding.rivals) ? "the request is still running" : "";
}

Json describe(const GatewayEnd& gateway, const Attempt& attempt, std::string_view sealed_note) {
  Json lost{{"id", id_of(attempt.key)}};
  if (const std::string origin = gateway.name_of(attempt.origin); !origin.empty()) lost["origin"] = origin;
  if (const auto note = gateway.keyring().open_note(attempt.key, sealed_note)) {
    lost.update({{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{note->unix_s}))},
                 {"service", note->service},
                 {"key", note->key},
                 {"account", note->account}});
  }
  return lost;
}

// One voter may be behind, so each key that they name is looked up as a repeat would be.
void list(GatewayEnd& gateway, const http::Request& request, const http::Respond& respond) {
  if (!request.may_write)
    return respond(Response::error(403, "this shows clients' keys, so it needs a writer"));
  if (!gateway.available()) return respond(Response::error(503, "the ledger has no majority for some keys"));
  const auto after = request.query.find("after");
  const auto from = after == request.query.end() ? std::nullopt : std::optional(parse_id(after->second));
  gateway.survey(from, kMaxKeys, [&gateway, respond](const Surveys::Result& survey) {
    std::set<Key> keys;
    for (const auto& [key, note] : survey.notes) keys.insert(key);
    look_up_all(gateway, keys, [&gateway, respond, survey](const Findings& findings) {
      Json page{{"lost", Json::array()}, {"unheard_voters", survey.unheard.size()}};
      for (const auto& [key, finding] : findings) {
        if (why_not_lost(gateway, finding).empty())
          page["lost"].push_back(describe(gateway, *leading_attempt(finding.rivals), survey.notes.at(key)));
      }
      if (findings.size() == kMaxKeys) page["next"] = id_of(findings.rbegin()->first);
      respond(Response::json(page));
    });
  });
}

void resolve_all(GatewayEnd& gateway, const http::Request& request, const http::Respond& respond) {
  const Json fields = request.json();
  const std::string outcome = fields.at("outcome");
  if (outcome != "done" && outcome != "not-run")
    throw InputError(R"(the outcome must be "done" or "not-run")");
  if (!fields.at("ids").is_array() || fields["ids"].size() > kMaxKeys)
    throw InputError("ids must be a list of {} at most", kMaxKeys);
  std::set<Key> keys;
  for (const Json& id : fields["ids"]) keys.insert(parse_id(id));
  spdlog::info("{} resolves {} keys as {}", request.user, keys.size(), outcome);

  const State state = outcome == "done" ? State::done : State::released;
  look_up_all(gateway, keys, [&gateway, respond, keys, state](const Findings& before) {
    for (const auto& [key, finding] : before) {
      if (why_not_lost(gateway, finding).empty()) gateway.resolve(finding.rivals, state);
    }
    // A voter answers this only when it has stored the updates sent before.
    look_up_all(gateway, keys, [&gateway, respond, state, before](const Findings& after) {
      Json result{{"refused", Json::array()}};
      for (const auto& [key, finding] : after) {
        const Attempt* leading = leading_attempt(finding.rivals);
        const bool was_lost = why_not_lost(gateway, before.at(key)).empty();
        const bool is_so =
            state == State::done ? leading != nullptr && !leading->is_open() : leading == nullptr;
        if (finding.majority_heard ? was_lost || is_so : is_so && leading != nullptr) continue;
        const std::string_view reason = why_not_lost(gateway, was_lost ? finding : before.at(key));
        result["refused"].push_back({{"id", id_of(key)}, {"error", reason}});
      }
      result["resolved"] = after.size() - result["refused"].size();
      respond(Response::json(result));
    });
  });
}

}  // namespace

void add_lost_api(node::Node& node, GatewayEnd& gateway) {
  node.api().add("GET", "/v1/ledger/lost", std::bind_front(list, std::ref(gateway)));
  node.api().add("POST", "/v1/ledger/resolve-all", std::bind_front(resolve_all, std::ref(gateway)));
}

}  // namespace seawall::ledger
