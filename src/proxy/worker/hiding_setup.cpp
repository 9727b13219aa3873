#include "proxy/worker/hiding_setup.hpp"

#include <boost/asio/ip/udp.hpp>

#include "base/asio_address.hpp"
#include "base/unique_fd.hpp"

namespace seawall::proxy {
namespace {

/// The address that the application sees as its peer. To connect a UDP socket sends nothing.
std::optional<IpAddress> source_towards(const Endpoint& application) {
  auto address = to_asio<boost::asio::ip::udp::endpoint>(application);
  const UniqueFd probe(socket(address.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.size();
  if (connect(probe.get(), address.data(), size) != 0 ||
      getsockname(probe.get(), address.data(), &size) != 0 || address.address().is_loopback())
    return std::nullopt;
  return IpAddress::parse(address.address().to_string());
}

}  // namespace

Hider make_hider(const wire::Setup& setup, const wire::Service& service) {
  if (service.hiding_off()) return {};
  const auto add = []<class Value>(std::vector<Value>& values, const auto& texts) {
    for (const std::string& text : texts) values.push_back(Value::parse(text).value());
  };
  Hider::Addresses addresses;
  add(addresses.known, setup.hidden_addresses());
  add(addresses.known, service.hidden_addresses());
  add(addresses.outside, setup.outside_addresses());
  add(addresses.applications, service.applications());
  add(addresses.shown, service.shown_prefixes());
  for (const Endpoint& application : addresses.applications) {
    if (const auto source = source_towards(application)) addresses.known.push_back(*source);
  }
  return Hider(addresses);
}

}  // namespace seawall::proxy
