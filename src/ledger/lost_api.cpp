#include "ledger/lost_api.hpp"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "ledger/key_checks.hpp"
#include "ledger/key_search.hpp"

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr size_t kMaxKeys = 1000;  // in one call
constexpr size_t kMaxCells = 64;
constexpr size_t kHashDigits = 2 * sizeof(Key);
constexpr std::string_view kNeedsWriter = "this shows clients' keys, so it needs a writer";
constexpr std::string_view kNoMajority = "the ledger has no majority for this key";

std::string hash_of(const Key& key) {
  return absl::BytesToHexString(std::string(as_text(key)));
}

/// The key's hash and a digest of its open attempts, so that the id is void once anything more has been
/// tried.
std::string id_of(const Key& key, const Attempts& attempts) {
  std::uint64_t digest = 0;
  for (const Attempt& attempt : attempts) {
    if (attempt.is_open())
      digest +=
          Random(attempt.owner_run, fmt::format("{} {}", attempt.number, static_cast<int>(attempt.state)))();
  }
  return fmt::format("{}-{:016x}", hash_of(key), digest);
}

/// Of an id, or of a hash alone.
Key key_in(const std::string& id) {
  const std::string hash = id.substr(0, id.find('-'));
  if (hash.size() != kHashDigits || id.size() > 2 * kHashDigits ||
      !std::ranges::all_of(hash, absl::ascii_isxdigit))
    throw InputError("an id must be as `seawall ledger lost` shows it");
  return *parse_key(absl::HexStringToBytes(hash));
}

std::string request_of(const Attempt& attempt) {
  return fmt::format("{:016x}", stable_hash(Keyring::request_of(attempt.key, attempt.binding())));
}

std::string path_text(Successes::PathHash path) {
  return fmt::format("{:016x}", path);
}

const Json& list_in(const Json& fields, const char* name, size_t limit = kMaxKeys) {
  static const Json none = Json::array();
  const Json& list = fields.contains(name) ? fields[name] : none;
  if (!list.is_array() || list.size() > limit)
    throw InputError("{} must be a list of {} at most", name, limit);
  return list;
}

/// Empty if the key's outcome is lost.
std::string_view why_not_lost(const GatewayEnd& gateway, const Finding& finding) {
  const Attempt* leading = leading_attempt(finding.rivals);
  if (leading != nullptr && !leading->is_open()) return "the application has answered this request";
  if (!finding.majority_heard) return kNoMajority;
  if (leading == nullptr) return "no request holds this key";
  return gateway.running_at(finding.rivals) ? "the request is still running" : "";
}

/// Whether one service has that name, and another had it before.
bool is_shared(const config::MeshConfig& mesh, const std::string& name) {
  return std::ranges::count_if(mesh.services, [&](const config::Service& service) {
           return service.name == name || config::key_scopes(mesh, service).back().service == name;
         }) > 1;
}

bool is_from_wider_accounts(const config::MeshConfig& mesh, const std::string& name) {
  return std::ranges::any_of(mesh.services, [&](const config::Service& service) {
    const std::vector<config::KeyScope> scopes = config::key_scopes(mesh, service);
    return scopes.back().service == name && had_wider_accounts(scopes);
  });
}

Json describe(const config::MeshConfig& mesh, const GatewayEnd& gateway, const Attempts& attempts,
              std::string_view sealed_note) {
  const Attempt& attempt = *leading_attempt(attempts);
  Json lost{{"id", id_of(attempt.key, attempts)}, {"request", request_of(attempt)}};
  lost["ended_ms_ago"] = (Clock::now() - gateway.end_of(attempts)) / 1ms;
  if (const std::string origin = gateway.name_of(attempt.origin); !origin.empty()) lost["origin"] = origin;
  if (const auto silent = gateway.silent_owners(attempts); !silent.empty()) lost["may_be_sent_by"] = silent;
  if (const auto note = gateway.keyring().open_note(attempt.key, sealed_note)) {
    lost.update({{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{note->unix_s}))},
                 {"service", note->service},
                 {"key", note->key},
                 {"account", note->account}});
    if (is_shared(mesh, note->service)) lost["service_is_shared"] = true;
    if (is_from_wider_accounts(mesh, note->service)) lost["account_may_be_wider"] = true;
    const auto& [path, prior_key, prior_hash, is_at_path] = note->precedent;
    if (path != 0) lost["path"] = path_text(path);
    if (!prior_key.empty())
      lost.update({{"prior_key", prior_key}, {"prior_hash", prior_hash}, {"prior_is_at_path", is_at_path}});
  }
  return lost;
}

// One voter may be behind, so each key that they name is looked up as a repeat would be.
void list(node::Node& node, GatewayEnd& gateway, const http::Request& request, const http::Respond& respond) {
  if (!request.may_write) return respond(Response::error(403, kNeedsWriter));
  if (!gateway.available()) return respond(Response::error(503, "the ledger has no majority for some keys"));
  const auto after = request.query.find("after");
  const auto from = after == request.query.end() ? std::nullopt : std::optional(key_in(after->second));
  gateway.survey(from, kMaxKeys, [&node, &gateway, respond](const Surveys::Result& survey) {
    std::set<Key> keys;
    for (const auto& [key, note] : survey.notes) keys.insert(key);
    gateway.look_up_all(keys, [&node, &gateway, respond, survey](const Findings& findings) {
      Json page{{"lost", Json::array()}, {"unheard_voters", survey.unheard.size()}};
      for (const auto& [key, finding] : findings) {
        const std::string_view reason = why_not_lost(gateway, finding);
        if (reason == kNoMajority)
          return respond(Response::error(503, "the ledger has no majority for some keys"));
        if (reason.empty())
          page["lost"].push_back(describe(node.config(), gateway, finding.rivals, survey.notes.at(key)));
      }
      if (findings.size() == kMaxKeys) page["next"] = hash_of(findings.rbegin()->first);
      respond(Response::json(page));
    });
  });
}

void list_successes(const GatewayEnd& gateway, const http::Request& request, const http::Respond& respond) {
  if (!request.may_write) return respond(Response::error(403, kNeedsWriter));
  Json successes = Json::array();
  for (const auto& [service, samples] : gateway.successes().samples()) {
    for (const Successes::Sample& sample : samples) {
      successes.push_back({{"service", service},
                           {"key", sample.request.key},
                           {"request", request_of(sample.attempt)},
                           {"path", path_text(sample.request.path)},
                           {"origin", gateway.name_of(sample.attempt.origin)},
                           {"began_ms_ago", (Clock::now() - sample.request.began) / 1ms}});
    }
  }
  respond(Response::json({{"successes", successes}}));
}

// It answers for as many of the rows as make about kMaxKeys candidates, so that the loop is not held up.
void identify(node::Node& node, GatewayEnd& gateway, const http::Request& request,
              const http::Respond& respond) {
  const Json fields = request.json();
  const bool looks_up = fields.value("look_up", true);
  std::vector<std::vector<Candidate>> rows;
  std::set<Key> keys;
  for (const Json& row : list_in(fields, "rows")) {
    if (keys.size() >= kMaxKeys) break;
    if (!row.is_array() || row.size() > kMaxCells) throw InputError("a row has {} cells at most", kMaxCells);
    std::vector<std::string> cells;
    for (const Json& cell : row) cells.push_back(from_base64(cell));
    for (const Candidate& candidate :
         rows.emplace_back(candidates_for(node.config(), gateway.keyring(), cells)))
      keys.insert(candidate.key);
  }
  gateway.look_up_latest(
      looks_up ? keys : std::set<Key>(), [&gateway, rows, looks_up, respond](const Findings& findings) {
        Json result = Json::array();
        for (const std::vector<Candidate>& row : rows) {
          Json& matches = result.emplace_back(Json::array());
          for (const auto& [key, services] : row) {
            const Attempt* leading = looks_up ? leading_attempt(findings.at(key).rivals) : nullptr;
            if (!looks_up) {
              matches.push_back({{"hash", hash_of(key)}});
            } else if (leading != nullptr) {
              matches.push_back({{"hash", hash_of(leading->key)},
                                 {"request", request_of(*leading)},
                                 {"services", services},
                                 {"origin", gateway.name_of(leading->origin)}});
            } else if (!findings.at(key).majority_heard) {
              return respond(Response::error(503, "the ledger has no majority for some keys"));
            }
          }
        }
        respond(Response::json({{"rows", result}}));
      });
}

Json record_check(KeyChecks& checks, const http::Request& request) {
  const Json fields = request.json();
  const std::string file = fields.at("file");
  if (fields.value("begin", false)) checks.begin();
  for (const Json& doubt : list_in(fields, "doubtful"))
    checks.add_doubt(doubt.at("id"), file, doubt.at("error"));
  for (const Json& id : list_in(fields, "absent")) checks.add_absent(id, file);
  return Json::object();
}

struct Order {
  State state = State::done;
  std::map<Key, std::string> ids;
  std::set<std::string> stopped;
  bool needs_check = false;
};

Order read_order(const Json& fields) {
  const std::string outcome = fields.at("outcome");
  if (outcome != "done" && outcome != "not-run")
    throw InputError(R"(the outcome must be "done" or "not-run")");
  Order order{.state = outcome == "done" ? State::done : State::released,
              .stopped = list_in(fields, "stopped"),
              .needs_check = fields.value("needs_check", false)};
  for (const Json& id : list_in(fields, "ids"))
    order.ids[key_in(id)] = absl::AsciiStrToLower(id.get<std::string>());
  if (order.ids.empty()) throw InputError("ids must name a lost outcome");
  return order;
}

std::string objection(const GatewayEnd& gateway, const KeyChecks& checks, const Order& order, const Key& key,
                      const Finding& finding) {
  if (const std::string_view reason = why_not_lost(gateway, finding); !reason.empty())
    return std::string(reason);
  const std::string& id = order.ids.at(key);
  if (order.state == State::done && id.size() == kHashDigits) return {};
  if (id != id_of(key, finding.rivals))
    return "this id is not that of the key's latest attempt; list it anew";
  if (order.state == State::done) return {};
  const std::string danger = gateway.who_may_send(finding.rivals, order.stopped);
  return danger.empty() ? checks.objection(id, order.needs_check) : danger;
}

void resolve_all(GatewayEnd& gateway, const std::shared_ptr<KeyChecks>& checks, const http::Request& request,
                 const http::Respond& respond) {
  const Order order = read_order(request.json());
  spdlog::info("{} resolves {} keys as {}", request.user, order.ids.size(),
               order.state == State::done ? "done" : "not-run");
  std::set<Key> keys;
  for (const auto& [key, id] : order.ids) keys.insert(key);
  gateway.look_up_all(keys, [&gateway, checks, order, respond](const Findings& before) {
    Json refused = Json::array();
    std::set<Key> resolved;
    for (const auto& [key, finding] : before) {
      if (const std::string reason = objection(gateway, *checks, order, key, finding); !reason.empty()) {
        refused.push_back({{"id", order.ids.at(key)}, {"error", reason}});
        continue;
      }
      gateway.resolve(finding.rivals, order.state);
      checks->forget(order.ids.at(key));
      resolved.insert(key);
    }
    // A voter answers this only when it has stored the updates sent before.
    gateway.look_up_all(resolved, [order, refused, respond](const Findings& after) mutable {
      for (const auto& [key, finding] : after) {
        const Attempt* leading = leading_attempt(finding.rivals);
        if (!finding.majority_heard && (leading == nullptr || leading->is_open()))
          refused.push_back({{"id", order.ids.at(key)}, {"error", kNoMajority}});
      }
      respond(Response::json({{"resolved", order.ids.size() - refused.size()}, {"refused", refused}}));
    });
  });
}

}  // namespace

void add_lost_api(node::Node& node, GatewayEnd& gateway) {
  const auto checks = std::make_shared<KeyChecks>();
  node.api().add("GET", "/v1/ledger/lost", std::bind_front(list, std::ref(node), std::ref(gateway)));
  node.api().add("GET", "/v1/ledger/successes", std::bind_front(list_successes, std::cref(gateway)));
  node.api().add("POST", "/v1/ledger/identify", std::bind_front(identify, std::ref(node), std::ref(gateway)));
  node.api().add_json("POST", "/v1/ledger/checked",
                      [checks](const http::Request& request) { return record_check(*checks, request); });
  node.api().add("POST", "/v1/ledger/resolve-all", std::bind_front(resolve_all, std::ref(gateway), checks));
}

}  // namespace seawall::ledger
