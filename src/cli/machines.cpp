#include "cli/machines.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::cli {
namespace {

http::Json machines_of(const http::Json& site) {
  return site.value("machines", http::Json::array({site}));
}

}  // namespace

std::vector<http::Json> machines_in(const http::Json& mesh) {
  std::vector<http::Json> machines;
  for (const http::Json& site : mesh.at("sites"))
    std::ranges::copy(machines_of(site), back_inserter(machines));
  return machines;
}

std::vector<std::string> live_machines_of(Context& context, const std::string& name) {
  const http::Json mesh = context.call("GET", "/v1/status");
  for (const http::Json& site : mesh.at("sites")) {
    std::vector<std::string> live;
    for (const http::Json& machine : machines_of(site)) {
      const std::string own = machine.at("name");
      if (name == site.at("name").get<std::string>() + "/" + own) return {own};
      if (site.at("name") != name || !site.contains("machines")) continue;
      machine.at("up").get<bool>() ? live.push_back(own) : spdlog::warn("{} is down, and is left out", own);
    }
    if (!live.empty()) return live;
    if (site.at("name") == name && site.contains("machines"))
      throw Error("every machine of {} is down", name);
  }
  return {name};
}

std::vector<std::string> live_gateways(Context& context) {
  std::vector<std::string> paths;
  const http::Json mesh = context.call("GET", "/v1/status");
  for (const http::Json& origin : mesh.at("origins")) {
    for (const http::Json& gateway : origin.at("gateways")) {
      if (gateway.at("up").get<bool>()) paths.push_back("/v1/nodes/" + gateway.at("name").get<std::string>());
    }
  }
  if (paths.empty()) throw Error("no gateway is up");
  return paths;
}

}  // namespace seawall::cli
