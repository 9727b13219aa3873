#include "flows/directory/changes.hpp"

#include "packet/headers.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint8_t kOpened = 1;
constexpr std::uint8_t kIpv6 = 2;

template <class WireAddress>
struct Record {
  std::uint8_t flags;
  WireAddress client;
  WireAddress service;
  packet::Be16 client_port;
  packet::Be16 service_port;
  packet::Be32 cookie;
};
static_assert(sizeof(Record<packet::Be32>) == 17 && sizeof(Record<packet::Be128>) == 41);

template <class WireAddress, class AnyFlow>
void append(std::string& changes, std::uint8_t flags, const AnyFlow& flow, std::uint32_t cookie) {
  Record<WireAddress> record{.flags = flags};
  record.client = flow.client;
  record.service = flow.service;
  record.client_port = flow.client_port;
  record.service_port = flow.service_port;
  record.cookie = cookie;
  changes.append(reinterpret_cast<const char*>(&record), sizeof record);
}

template <class WireAddress, class AnyFlow>
bool take(std::string_view& changes, std::vector<Change>& out) {
  if (changes.size() < sizeof(Record<WireAddress>)) return false;
  const auto& record = *reinterpret_cast<const Record<WireAddress>*>(changes.data());
  const packet::Flow flow =
      packet::widen(AnyFlow{record.client, record.service, record.client_port, record.service_port});
  if (record.flags > (kOpened | kIpv6) || flow.client.is_v4() != flow.service.is_v4()) return false;
  out.push_back({(record.flags & kOpened) != 0, flow, record.cookie});
  changes.remove_prefix(sizeof record);
  return true;
}

}  // namespace

void append_change(std::string& changes, bool opened, const packet::Flow& flow, std::uint32_t cookie) {
  const std::uint8_t flags = opened ? kOpened : 0;
  flow.service.is_v4() ? append<packet::Be32>(changes, flags, packet::narrow(flow), cookie)
                       : append<packet::Be128>(changes, flags | kIpv6, flow, cookie);
}

std::vector<Change> read_changes(std::string_view changes) {
  std::vector<Change> out;
  out.reserve(changes.size() / sizeof(Record<packet::Be32>));
  for (bool is_whole = true; is_whole && !changes.empty();) {
    is_whole = (changes.front() & kIpv6) == 0 ? take<packet::Be32, packet::Ipv4Flow>(changes, out)
                                              : take<packet::Be128, packet::Flow>(changes, out);
  }
  return out;
}

}  // namespace seawall::flows
