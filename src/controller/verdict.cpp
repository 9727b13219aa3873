#include "controller/verdict.hpp"

#include <fmt/ranges.h>

#include <set>

#include "controller/report_field.hpp"

namespace seawall::controller {
namespace {

using http::Json;
using Nodes = std::vector<Json>;
using Sentences = std::vector<std::string>;

/// Empty if each family of addresses is announced somewhere. Peers count only in a mesh without transits.
std::string describe_missing_routes(const Nodes& nodes) {
  std::vector<Json> sessions;
  for (const Json& node : nodes)
    std::ranges::copy(field(node, "/bgp/sessions", Json::array()), back_inserter(sessions));
  const auto is_transit = [](const Json& session) { return field(session, "/transit", true); };
  const bool has_transits = std::ranges::any_of(sessions, is_transit);
  std::erase_if(sessions, [](const Json& session) { return !field(session, "/exporting", false); });
  if (sessions.empty()) return "no site announces";
  std::set<std::string> lacking;
  for (const Json& session : sessions) {
    if (is_transit(session) || !has_transits) lacking.insert(field<std::string>(session, "/lacks", ""));
  }
  if (lacking.empty()) return "no site announces to a transit";
  return lacking.size() > 1 || lacking.contains("") ? "" : "no site announces " + *lacking.begin();
}

std::set<std::string> describe_invalid_certificates(const Nodes& nodes) {
  std::set<std::string> sentences;
  for (const Json& node : nodes) {
    for (const Json served = field(node, "/certificates", Json::object());
         const auto& entry : served.items()) {
      if (field<std::time_t>(entry.value(), "/expires_unix_s", 0) < std::time(nullptr))
        sentences.insert(fmt::format("the certificate of {} has expired", entry.key()));
      if (field<std::string>(entry.value(), "/flaw", "") == "is not valid yet")
        sentences.insert(fmt::format("the certificate of {} is not valid yet", entry.key()));
      if (field<bool>(entry.value(), "/fits_no_host", false))
        sentences.insert(fmt::format("the certificate of {} is for none of its hosts", entry.key()));
      if (field<bool>(entry.value(), "/client_ca_expired", false))
        sentences.insert(fmt::format("the client_ca of {} has expired", entry.key()));
    }
  }
  return sentences;
}

/// Empty if there is none.
std::string describe_narrow_paths(const Nodes& nodes) {
  Sentences paths;
  for (const Json& node : nodes) {
    for (const std::string& gateway : field(node, "/loses_long_packets_with", Sentences()))
      paths.push_back(fmt::format("{} and {}", field<std::string>(node, "/name", ""), gateway));
  }
  if (paths.empty()) return "";
  const std::string others = paths.size() > 1 ? fmt::format(" (one of {} such paths)", paths.size()) : "";
  return "long packets are lost between " + paths.front() + others;
}

bool any_says(const Nodes& nodes, const char* flag) {
  return std::ranges::any_of(nodes, [&](const Json& node) { return field(node, flag, false); });
}

/// Sites send to a gateway that is open what the others turn down, but not what those reset.
bool has_room_for_new_clients(const Nodes& nodes) {
  return std::ranges::any_of(nodes, is_open) && !any_says(nodes, "/proxy/refused_lately");
}

}  // namespace

Nodes nodes_of(const Json& mesh) {
  Nodes nodes;
  for (const Json& site : mesh.at("sites"))
    std::ranges::copy(site.value("machines", Json::array({site})), back_inserter(nodes));
  for (const Json& origin : mesh.at("origins"))
    std::ranges::copy(origin.at("gateways"), back_inserter(nodes));
  std::ranges::copy(mesh.at("controllers"), back_inserter(nodes));
  return nodes;
}

bool is_open(const Json& gateway) {
  return field(gateway, "/flows/bearable", 0.0) >= 1 && !field(gateway, "/proxy/refused_lately", false);
}

Verdict judge_mesh(const Json& mesh, Duration max_report_age) {
  Verdict verdict;
  Nodes fresh;
  for (Json& node : nodes_of(mesh)) {
    const std::string name = node.at("name");
    if (!node.at("up").get<bool>()) {
      verdict.obstacles.push_back(name + " is down");
    } else if (!node.contains("lacks") || field(node, "/report_age_s", 0.0) > to_seconds(max_report_age)) {
      verdict.obstacles.push_back(name + " has not reported lately");
    } else {
      if (const auto lacks = field(node, "/lacks", Sentences()); !lacks.empty())
        verdict.obstacles.push_back(fmt::format("{} lacks {}", name, fmt::join(lacks, "; ")));
      fresh.push_back(std::move(node));
    }
  }
  const size_t unready = verdict.obstacles.size();

  const auto& [routes, certificate] = kOutageCauses;
  if (const std::string missing = describe_missing_routes(fresh); !missing.empty())
    verdict.outages.emplace(routes, missing);
  for (const std::string& flaw : describe_invalid_certificates(fresh))
    verdict.outages.emplace(certificate, flaw);

  const auto add_obstacle = [&](const std::string& sentence) {
    verdict.obstacles.push_back(sentence);
    verdict.troubles.push_back(sentence);
  };
  for (const auto& [cause, sentence] : verdict.outages) add_obstacle(sentence);
  std::ranges::copy(field(mesh, "/traffic/troubles", Sentences()), back_inserter(verdict.troubles));
  if (const std::string paths = describe_narrow_paths(fresh); !paths.empty())
    verdict.troubles.push_back(paths);
  if (field(mesh, "/traffic/fails_every_handshake", false))
    add_obstacle("no client gets past the TLS handshake");
  if (!has_room_for_new_clients(fresh)) add_obstacle("new clients find no room");
  if (!any_says(fresh, "/store/leads")) add_obstacle("no controller leads");
  if (std::ranges::any_of(fresh, [](const Json& node) { return field(node, "/attacks/open", 0) > 0; }))
    verdict.troubles.emplace_back("see `seawall attacks`");
  if (unready > 0) verdict.troubles.push_back(fmt::format("{} not ready", unready));
  return verdict;
}

}  // namespace seawall::controller
