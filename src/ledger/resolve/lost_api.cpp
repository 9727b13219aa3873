#include "ledger/resolve/lost_api.hpp"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "ledger/claim/origins.hpp"
#include "ledger/resolve/first_steps.hpp"
#include "ledger/resolve/key_search.hpp"
#include "ledger/resolve/lost_id.hpp"

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr size_t kMaxKeys = 1000;  // in one call
constexpr std::string_view kNeedsWriter = "this shows clients' keys, so it needs a writer";
constexpr std::string_view kNoExports =
    "exports are no longer compared with the ledger; give resolve-all an outcome and the ids that it applies "
    "to";

/// An id that is listed while a silent gateway may yet send the request differs from a later one. What the
/// operator found in the records by then says nothing of what that gateway did before it ended.
LostId id_of(const Key& key, const Attempts& attempts, bool may_be_sent) {
  std::uint64_t digest = may_be_sent ? 1 : 0;
  for (const Attempt& attempt : attempts) {
    // A claim counts as lost, since it becomes so by itself once its owner has ended.
    if (attempt.is_open())
      digest +=
          Random(attempt.owner_run, fmt::format("{} {}", attempt.number, static_cast<int>(State::lost)))();
  }
  return {key, digest};
}

LostId read_id(const std::string& text) {
  const std::optional<LostId> id = LostId::parse(text);
  if (!id) throw InputError("an id must be as `seawall ledger lost` shows it");
  return *id;
}

std::string request_of(const Attempt& attempt) {
  return fmt::format("{:016x}", stable_hash(Keyring::request_of(attempt.key, attempt.binding())));
}

const Json& list_in(const Json& fields, const char* name) {
  static const Json none = Json::array();
  const Json& list = fields.contains(name) ? fields[name] : none;
  if (!list.is_array() || list.size() > kMaxKeys)
    throw InputError("{} must be a list of {} at most", name, kMaxKeys);
  return list;
}

/// Empty if the key's outcome is lost.
std::string_view why_not_lost(const GatewayEnd& gateway, const Finding& finding) {
  const Attempt* leading = leading_attempt(finding.rivals);
  if (leading != nullptr && !leading->is_open()) return "the application has answered this request";
  if (!finding.majority_heard) return kNoMajority;
  if (leading == nullptr) return "no request holds this key";
  return gateway.claimant().running_at(finding.rivals) ? "the request is still running" : "";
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
  const std::set<std::string> silent = gateway.silent_owners(attempts);
  Json lost{{"id", id_of(attempt.key, attempts, !silent.empty()).to_string()},
            {"request", request_of(attempt)}};
  if (const config::Origin* origin = find_origin_of(mesh, attempt)) lost["origin"] = origin->name;
  if (!silent.empty()) lost["may_be_sent_by"] = silent;
  if (const auto note = gateway.keyring().open_note(attempt.key, sealed_note)) {
    lost.update({{"time", fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{note->unix_s}))},
                 {"service", note->service},
                 {"key", note->key},
                 {"account", note->account}});
    if (is_shared(mesh, note->service)) lost["service_is_shared"] = true;
    if (is_from_wider_accounts(mesh, note->service)) lost["account_may_be_wider"] = true;
  }
  return lost;
}

// One voter may be behind, so each key that they name is looked up as a repeat would be.
void list(node::Node& node, GatewayEnd& gateway, const http::Request& request, const http::Respond& respond) {
  if (!request.may_write) return respond(Response::error(403, kNeedsWriter));
  if (!gateway.available()) return respond(Response::error(503, "the ledger has no majority for some keys"));
  const auto after = request.query.find("after");
  const auto from = after == request.query.end() ? std::nullopt : std::optional(read_id(after->second).key);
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
      if (findings.size() == kMaxKeys) page["next"] = LostId{findings.rbegin()->first}.to_string();
      respond(Response::json(page));
    });
  });
}

struct Order {
  LostId id;
  Resolution resolution;
};
using Orders = std::map<Key, Order>;

Orders read_orders(const Json& fields, const EncodeAnswer& encode_answer) {
  // With this, a caller sends every lost id, and expects only those that its export lacks to be freed.
  if (fields.value("needs_check", false)) throw InputError("{}", kNoExports);
  const Resolution common = read_resolution(
      {{"outcome", fields.at("outcome")}, {"stopped", list_in(fields, "stopped")}}, encode_answer);
  Orders orders;
  for (const Json& text : list_in(fields, "ids")) {
    const LostId id = read_id(text);
    if (orders.try_emplace(id.key, id, common).first->second.id != id)
      throw InputError("{} and another id are of one key", id.to_string());
  }
  if (orders.empty()) throw InputError("ids must name a lost outcome");
  for (const auto& [text, answer] : fields.value("answers", Json::object_t())) {
    const auto order = orders.find(read_id(text).key);
    if (order == orders.end() || order->second.id != read_id(text))
      throw InputError("{} has an answer, and is not in ids", text);
    try {
      order->second.resolution =
          read_resolution({{"outcome", fields["outcome"]}, {"answer", answer}}, encode_answer);
    } catch (const InputError& error) {
      throw InputError("{}: {}", text, error.what());
    }
  }
  return orders;
}

/// Empty if the order may be carried out.
std::string objection(const GatewayEnd& gateway, const Order& order, const Finding& finding,
                      const KeyView& view) {
  if (const std::string_view reason = why_not_lost(gateway, finding); !reason.empty())
    return std::string(reason);
  if (order.id == id_of(order.id.key, finding.rivals, true)) {
    if (order.resolution.state == State::released && gateway.silent_owners(finding.rivals).empty())
      return "its gateway may have sent the request after the list was made; list it anew, and look in the "
             "records again";
  } else if (order.id != id_of(order.id.key, finding.rivals, false)) {
    return "this id is not that of the key's latest attempt; list it anew, and look in the records again";
  }
  const std::optional<Response> refusal = view.objection(order.resolution);
  return refusal ? Json::parse(refusal->body).at("error").get<std::string>() : "";
}

void resolve_all(GatewayEnd& gateway, const EncodeAnswer& encode_answer, const http::Request& request,
                 const http::Respond& respond) {
  const Json fields = request.json();
  const auto orders = std::make_shared<const Orders>(read_orders(fields, encode_answer));
  if (fields.value("dry_run", false)) return respond(Response::json(Json::object()));
  spdlog::info("{} resolves {} keys as {}", request.user, orders->size(), fields.at("outcome").dump());
  std::set<Key> keys;
  for (const auto& [key, order] : *orders) keys.insert(key);
  gateway.look_up_all(keys, [&gateway, orders, respond](const Findings& before) {
    Json refused = Json::array();
    std::vector<KeyChange> changes;
    size_t unchanged = 0;
    for (const auto& [key, finding] : before) {
      const Order& order = orders->at(key);
      const KeyView view(gateway, {}, key, finding);
      if (view.shows(order.resolution)) {
        ++unchanged;
      } else if (const std::string reason = objection(gateway, order, finding, view); !reason.empty()) {
        refused.push_back({{"id", order.id.to_string()}, {"error", reason}});
      } else {
        changes.push_back({finding.rivals, order.resolution});
      }
    }
    change_with_first_steps(
        gateway, std::move(changes),
        [orders, refused, unchanged, respond](const ChangeFailures& failures) mutable {
          for (const auto& [key, failure] : failures)
            refused.push_back({{"id", orders->at(key).id.to_string()}, {"error", failure.reason}});
          respond(Response::json({{"resolved", orders->size() - refused.size() - unchanged},
                                  {"unchanged", unchanged},
                                  {"refused", refused}}));
        });
  });
}

void give_up(node::Node& node, GatewayEnd& gateway, const http::Request& request,
             const http::Respond& respond) {
  const std::string name = request.json().at("gateway");
  if (!gateway.available()) return respond(Response::error(503, "the ledger has no majority for some keys"));
  const auto gateways = node.config().gateways();
  if (name != kUnknownGateway && std::ranges::count(gateways, name, &config::Gateway::name) == 0 &&
      !gateway.has_known(name))
    throw InputError("no gateway is called {}; one that has left mesh.toml may be \"{}\"", name,
                     kUnknownGateway);
  spdlog::warn("{} says that the silent runs of {} have stopped", request.user, name);
  gateway.sweeper().give_up(name, [respond](std::optional<size_t> claims) {
    respond(claims ? Response::json({{"claims", *claims}})
                   : Response::error(503, "too few voters have stored the change; run the command again"));
  });
}

}  // namespace

void add_lost_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer) {
  node.api().add("GET", "/v1/ledger/lost", std::bind_front(list, std::ref(node), std::ref(gateway)));
  node.api().add("POST", "/v1/ledger/resolve-all",
                 std::bind_front(resolve_all, std::ref(gateway), std::move(encode_answer)));
  node.api().add("POST", "/v1/ledger/stopped", std::bind_front(give_up, std::ref(node), std::ref(gateway)));
  const auto refuse = [](const http::Request&, const http::Respond& respond) {
    respond(Response::error(410, kNoExports));
  };
  node.api().add("GET", "/v1/ledger/successes", refuse);
  node.api().add("POST", "/v1/ledger/identify", refuse);
  node.api().add("POST", "/v1/ledger/checked", refuse);
}

}  // namespace seawall::ledger
