#include "ledger/resolve/key_api.hpp"

#include <spdlog/spdlog.h>

#include "ledger/resolve/named_views.hpp"
#include "ledger/resolve/resolver.hpp"

namespace seawall::ledger {
namespace {

using http::Json;
using http::Response;

constexpr std::string_view kUnprovenSecret =
    "this key is not found, but ledger.key may not be the one that it was stored with";
constexpr std::string_view kBehind =
    "only some gateways have reloaded a change of this service, so nothing was changed; reload the others "
    "first";
constexpr std::string_view kChanged =
    "the key has been resolved or tried again since this command began; see `seawall ledger show`";

Response describe(const Views& views, const ReadRequestId& read_request_id = {}) {
  return views.empty() ? Response::json({{"state", "unused"}}) : views.front().describe(read_request_id);
}

std::string attempts_in(const Views& views) {
  std::uint64_t sum = 0;
  for (const KeyView& view : views) sum += view.digest();
  return fmt::format("{:016x}", sum);
}

bool all_show(const Views& views, const Resolution& resolution) {
  return std::ranges::all_of(views, [&](const KeyView& view) { return view.shows(resolution); });
}

/// A key is resolved in all scopes or in none.
std::optional<Response> objection(const Views& views, const Resolution& resolution) {
  if (views.empty())
    return Response::error(
        409, "no request holds this key, so nothing was changed; `seawall trace ID` shows a request's key");
  if (all_show(views, resolution))
    return Response::error(409, "the key is so already, and nothing was changed");
  for (const KeyView& view : views) {
    if (auto refusal = view.shows(resolution) ? std::nullopt : view.objection(resolution)) return refusal;
  }
  return std::nullopt;
}

std::vector<KeyChange> changes_for(const Views& views, const Resolution& resolution) {
  std::vector<KeyChange> changes;
  for (const KeyView& view : views) {
    if (!view.shows(resolution)) changes.push_back({view.attempts(), resolution, view.named_key()});
  }
  return changes;
}

/// The present scope, if the request holds its key there. Otherwise empty.
std::string_view known_scope(const NamedKey& named, const Views& views) {
  if (views.empty() || views.front().named_key() != named.places.front().key) return {};
  return named.present_scope;
}

}  // namespace

void add_key_api(node::Node& node, GatewayEnd& gateway, EncodeAnswer encode_answer, ReadStatus read_status,
                 ReadRequestId read_request_id, IsWithheld is_withheld) {
  const auto look_up = [&gateway, read_status = std::move(read_status), is_withheld = std::move(is_withheld)](
                           const NamedKey& named, const auto& on_views) {
    std::set<Key> keys;
    for (const NamedKey::Place& place : named.places) keys.insert(place.key);
    gateway.look_up_latest(keys,
                           [&gateway, read_status, is_withheld, named, on_views](const Findings& findings) {
                             Views views;
                             for (const NamedKey::Place& place : named.places) {
                               const Key& key = place.key;
                               const KeyView view(gateway, read_status, key, findings.at(key), is_withheld);
                               if (!findings.at(key).rivals.empty()) gateway.note_found_key();
                               if (!view.is_unused()) views.push_back(view);
                             }
                             on_views(without_strangers(named, views));
                           });
  };
  auto on_show = [&node, &gateway, look_up, read_id = std::move(read_request_id)](
                     const http::Request& request, const http::Respond& respond) {
    const NamedKey named =
        find_key(node.config(), gateway.claimant().editions(), gateway.keyring(), request.query);
    look_up(named, [&gateway, read_id, named, names_attempts = request.query.contains("attempts"),
                    respond](const Views& views) {
      if (views.empty() && !named.doubt.empty()) return respond(Response::error(400, named.doubt));
      if (views.empty() && gateway.doubts_secret()) return respond(Response::error(409, kUnprovenSecret));
      const Response state = with_context(describe(views, read_id), named, views, gateway.claimant());
      respond(names_attempts && state.status == 200 ? Response::json({{"attempts", attempts_in(views)}})
                                                    : state);
    });
  };
  auto on_resolve = [&node, &gateway, look_up, encode = std::move(encode_answer)](
                        const http::Request& request, const http::Respond& respond) {
    const Json fields = request.json();
    const NamedKey named = find_key(node.config(), gateway.claimant().editions(), gateway.keyring(), fields);
    if (named.may_lack_places) return respond(Response::error(409, kBehind));
    const Resolution resolution = read_resolution(fields, encode);
    spdlog::info("{} resolves the key {} as {}", request.user, http::to_text(*bytes_in(fields, "key")),
                 fields.at("outcome").dump());
    look_up(named, [&gateway, look_up, named, resolution, meant = fields.value("attempts", ""),
                    respond](const Views& before) {
      if (before.empty() && !named.doubt.empty()) return respond(Response::error(400, named.doubt));
      if (!meant.empty() && meant != attempts_in(before)) return respond(Response::error(409, kChanged));
      if (const std::string why = why_may_be_anothers(named, before); !why.empty())
        return respond(Response::error(409, why));
      if (const auto refusal = objection(before, resolution)) return respond(*refusal);
      const auto on_done = [=](const ChangeFailures& failures) {
        if (failures.empty())
          return look_up(named, [respond](const Views& after) { respond(describe(after)); });
        const auto [status, reason] = failures.begin()->second;
        respond(Response::error(status, reason));
      };
      change_keys(gateway, changes_for(before, resolution), on_done, known_scope(named, before));
    });
  };
  node.api().add("GET", "/v1/ledger/key", std::move(on_show));
  node.api().add("POST", "/v1/ledger/resolve", std::move(on_resolve));
}

}  // namespace seawall::ledger
