#include "proxy/worker/hiding_setup.hpp"

namespace seawall::proxy {
namespace {

template <class Value>
std::vector<Value> parse_all(const auto& texts) {
  std::vector<Value> values;
  for (const std::string& text : texts) values.push_back(Value::parse(text).value());
  return values;
}

}  // namespace

void Hiders::set_up(const wire::Setup& setup) {
  common_ = {.known = parse_all<IpAddress>(setup.hidden_addresses()),
             .outside = parse_all<IpAddress>(setup.outside_addresses())};
  for (const wire::Service& service : setup.services()) {
    auto& own = services_[service.name()].own;
    own = {.known = parse_all<IpAddress>(service.hidden_addresses()),
           .applications = parse_all<Endpoint>(service.applications()),
           .shown = parse_all<Prefix>(service.shown_prefixes())};
    if (service.hiding_off()) own.reset();
  }
  renew();
}

void Hiders::set_conditions(const wire::Conditions& conditions) {
  auto gateways = parse_all<IpAddress>(conditions.known_addresses());
  if (gateways == gateways_) return;
  gateways_ = std::move(gateways);
  renew();
}

void Hiders::renew() {
  for (auto& [name, service] : services_) {
    service.hider = Hider();
    if (!service.own) continue;
    Hider::Addresses addresses = *service.own;
    std::ranges::copy(common_.known, std::back_inserter(addresses.known));
    std::ranges::copy(gateways_, std::back_inserter(addresses.known));
    addresses.outside = common_.outside;
    service.hider = Hider(addresses);
  }
}

}  // namespace seawall::proxy
