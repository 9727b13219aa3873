#include "proxy/hiding/exposure.hpp"

#include <fmt/format.h>

#include "proxy/hiding/hider.hpp"

namespace seawall::proxy {
namespace {

bool is_public(IpAddress address) {
  if (Prefix::parse("::ffff:0:0/96").value().contains(address))
    address = IpAddress::from_bytes(address.bytes().last(4));
  const bool is_this_host = std::ranges::max(address.bytes()) == 0;
  return !is_this_host && !is_private(address);
}

}  // namespace

bool exposes(const config::Origin& origin, const IpAddress& application) {
  return is_public(application) && std::ranges::count(origin.public_applications, application) == 0;
}

std::string explain_exposure(const IpAddress& application) {
  return fmt::format(
      "An answer could give it away, and it could then be flooded directly. Move it to a private address, or "
      "accept that risk with public_applications = [\"{}\"] in that [[origin]]",
      application.to_string());
}

}  // namespace seawall::proxy
