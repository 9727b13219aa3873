#include "proxy/tcp/proxy_header.hpp"

namespace seawall::proxy {
namespace {

constexpr std::string_view kSignature{"\r\n\r\n\0\r\nQUIT\n", 12};
constexpr char kLocal = 0x20;
constexpr char kProxy = 0x21;
constexpr char kUnspecified = 0x00;
constexpr char kTcpOverIpv4 = 0x11;
constexpr char kTcpOverIpv6 = 0x21;

std::string two_bytes(size_t number) {
  return {static_cast<char>(number >> 8), static_cast<char>(number)};
}

std::string header(char command, char family, const std::string& addresses) {
  return std::string(kSignature) + command + family + two_bytes(addresses.size()) + addresses;
}

}  // namespace

std::string proxy_header(const Endpoint& client, const Endpoint& service) {
  std::string addresses(as_text(client.address.bytes()));
  addresses += as_text(service.address.bytes());
  return header(kProxy, client.address.is_v4() ? kTcpOverIpv4 : kTcpOverIpv6,
                addresses + two_bytes(client.port) + two_bytes(service.port));
}

std::string local_proxy_header() {
  return header(kLocal, kUnspecified, "");
}

}  // namespace seawall::proxy
