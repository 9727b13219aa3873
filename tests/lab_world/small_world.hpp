// A scenario's layout, population and settled routes, with no devices or processes.
#pragma once

#include "lab/internet/routing.hpp"
#include "lab/run/stage.hpp"
#include "lab/world/wire/conditions.hpp"

namespace seawall::lab::world {

struct SmallWorld {
  explicit SmallWorld(std::string_view text = "", scenario::Overrides overrides = {})
      : scenario(parse(text, std::move(overrides))) {
    for (const Family family : layout.families()) {
      internet::Routing routing(layout.topology, scenario.seed + family);
      for (LinkIndex link = 0; link < layout.topology.links.size(); ++link) routing.announce(link, 0, 0);
      routing.settle_now();
      routes[family] = routing.routes();
    }
  }

  static scenario::Scenario parse(std::string_view text, scenario::Overrides overrides) {
    overrides.insert(overrides.begin(), {"sites.count=12", "internet.networks=1000"});
    return scenario::parse_scenario(text, "test", overrides);
  }

  const scenario::Scenario scenario;
  const Layout layout{scenario, 1000, 1000};
  const traffic::Population population{scenario, layout.scale, run::source_networks(layout)};
  Routes routes;
};

}  // namespace seawall::lab::world
