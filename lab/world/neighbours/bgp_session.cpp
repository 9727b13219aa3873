#include "lab/world/neighbours/bgp_session.hpp"

#include <fmt/format.h>

#include <bit>

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::world {
namespace {

using std::uint16_t;
using std::uint32_t;
using std::uint8_t;

constexpr size_t kMarkerBytes = 16;
constexpr size_t kHeaderBytes = 19;
constexpr uint8_t kVersion = 4;
constexpr uint16_t kTransitionAsn = 23456;
constexpr uint8_t kCapabilities = 2;
constexpr uint8_t kMultiprotocol = 1;
constexpr uint8_t kFourByteAsn = 65;
constexpr uint8_t kAsPath = 2;
constexpr uint8_t kReach = 14;
constexpr uint8_t kUnreach = 15;
constexpr uint8_t kExtendedCommunities = 16;
constexpr uint16_t kIpv4Routes = 1;
constexpr uint16_t kIpv6Routes = 2;
constexpr uint8_t kUnicast = 1;
constexpr uint8_t kFlowspec = 133;
constexpr uint16_t kTrafficRate = 0x8006;
constexpr uint8_t kExtendedLength = 0x10;

// Error codes of a NOTIFICATION.
constexpr uint8_t kBadHeader = 1;
constexpr uint8_t kBadOpen = 2;
constexpr uint8_t kHoldTimeExpired = 4;
constexpr uint8_t kOutOfTurn = 5;

Bytes open_message(const BgpPeering& peering) {
  Bytes body{kVersion};
  append_number<uint16_t>(body, peering.own_asn > 0xffff ? kTransitionAsn : peering.own_asn);
  append_number<uint16_t>(body, to_seconds(kBgpHoldTime));
  append_number<uint32_t>(body, peering.router_id.v4());
  // One parameter with four capabilities, of which the last is our whole AS number.
  body.insert(body.end(), {26, kCapabilities, 24});
  body.insert(body.end(), {kMultiprotocol, 4, 0, kIpv4Routes, 0, kUnicast});
  body.insert(body.end(), {kMultiprotocol, 4, 0, kIpv4Routes, 0, kFlowspec});
  body.insert(body.end(), {kMultiprotocol, 4, 0, kIpv6Routes, 0, kUnicast});
  body.insert(body.end(), {kFourByteAsn, 4});
  append_number<uint32_t>(body, peering.own_asn);
  return body;
}

std::optional<uint32_t> four_byte_asn(ByteView parameters) {
  for (FieldReader list(parameters); !list.rest().empty();) {
    const auto kind = list.number<uint8_t>();
    FieldReader capabilities(list.take(list.number<uint8_t>()));
    while (kind == kCapabilities && !capabilities.rest().empty()) {
      const auto code = capabilities.number<uint8_t>();
      FieldReader value(capabilities.take(capabilities.number<uint8_t>()));
      if (code == kFourByteAsn) return value.number<uint32_t>();
    }
  }
  return std::nullopt;
}

/// Empty if the update has none of that kind.
ByteView attribute(ByteView attributes, uint8_t wanted) {
  for (FieldReader list(attributes); !list.rest().empty();) {
    const bool extended = (list.number<uint8_t>() & kExtendedLength) != 0;
    const auto code = list.number<uint8_t>();
    const ByteView value = list.take(extended ? list.number<uint16_t>() : list.number<uint8_t>());
    if (code == wanted) return value;
  }
  return {};
}

int path_length(ByteView attributes) {
  int length = 0;
  for (FieldReader segments(attribute(attributes, kAsPath)); !segments.rest().empty();) {
    segments.take(1);
    const auto count = segments.number<uint8_t>();
    segments.take(count * sizeof(uint32_t));
    length += count;
  }
  return length;
}

/// The NLRI in kReach or kUnreach, if it is of that family and kind.
ByteView routes_in(ByteView attributes, uint8_t code, uint16_t family, uint8_t kind) {
  FieldReader value(attribute(attributes, code));
  if (value.rest().empty() || value.number<uint16_t>() != family || value.number<uint8_t>() != kind)
    return {};
  if (code == kReach) value.take(value.number<uint8_t>() + 1);  // a next hop, and a reserved byte
  return value.rest();
}

std::optional<float> traffic_rate(ByteView attributes) {
  for (FieldReader list(attribute(attributes, kExtendedCommunities)); !list.rest().empty();) {
    const auto community = list.number<std::uint64_t>();
    if (community >> 48 == kTrafficRate) return std::bit_cast<float>(static_cast<uint32_t>(community));
  }
  return std::nullopt;
}

}  // namespace

BgpSession::BgpSession(const BgpPeering& peering, Instant now)
    : peering_(peering), last_heard_(now), last_keepalive_(now) {
  send(Type::open, open_message(peering));
}

void BgpSession::handle_bytes(ByteView bytes, Instant now) {
  input_.insert(input_.end(), bytes.begin(), bytes.end());
  try {
    while (!end_ && input_.size() >= kHeaderBytes) {
      FieldReader message(ByteView(input_).subspan(kMarkerBytes));
      const size_t length = message.number<uint16_t>();
      if (length > input_.size()) return;
      const auto type = static_cast<Type>(message.number<uint8_t>());
      last_heard_ = now;
      handle_message(type, message.take(length - kHeaderBytes));
      input_.erase(input_.begin(), input_.begin() + length);
    }
  } catch (const std::out_of_range&) {
    fail(kBadHeader, 2, "the site sent a malformed message");
  }
}

void BgpSession::handle_time(Instant now) {
  if (end_) return;
  if (now - last_heard_ >= kBgpHoldTime) {
    fail(kHoldTimeExpired, 0, "the hold time ran out");
  } else if (state_ != State::open_sent && now - last_keepalive_ >= kBgpHoldTime / 4) {
    last_keepalive_ = now;
    send(Type::keepalive);
  }
}

Bytes BgpSession::poll_output() {
  return std::exchange(output_, {});
}

void BgpSession::handle_message(Type type, ByteView body) {
  if (type == Type::notification) {
    finish(fmt::format("the site sent notification {}", fmt::join(FieldReader(body).take(2), "/")));
  } else if (type == Type::open && state_ == State::open_sent) {
    handle_open(body);
  } else if (type == Type::keepalive && state_ != State::open_sent) {
    state_ = State::established;
  } else if (type == Type::update && established()) {
    handle_update(body);
  } else {
    fail(kOutOfTurn, 0, "the site sent a message out of turn");
  }
}

void BgpSession::handle_open(ByteView body) {
  FieldReader open(body);
  if (open.number<uint8_t>() != kVersion) return fail(kBadOpen, 1, "the site does not speak BGP-4");
  open.take(8);  // The short AS number, the router's id, and a hold time that cannot be below ours.
  if (four_byte_asn(open.take(open.number<uint8_t>())) != peering_.site_asn) {
    return fail(kBadOpen, 2, "the site named the wrong AS");
  }
  state_ = State::open_confirm;
  send(Type::keepalive);
}

void BgpSession::handle_update(ByteView body) {
  FieldReader update(body);
  const ByteView ipv4_withdrawn = update.take(update.number<uint16_t>());
  const ByteView attributes = update.take(update.number<uint16_t>());
  const auto follow = [&](internet::Family family, ByteView withdrawn, ByteView reached) {
    if (covers_service(withdrawn, family)) prepends_[family].reset();
    if (covers_service(reached, family)) prepends_[family] = std::max(path_length(attributes) - 1, 0);
  };
  follow(internet::kIpv4, ipv4_withdrawn, update.rest());
  follow(internet::kIpv6, routes_in(attributes, kUnreach, kIpv6Routes, kUnicast),
         routes_in(attributes, kReach, kIpv6Routes, kUnicast));
  handle_flows(routes_in(attributes, kUnreach, kIpv4Routes, kFlowspec),
               routes_in(attributes, kReach, kIpv4Routes, kFlowspec), traffic_rate(attributes));
}

void BgpSession::handle_flows(ByteView withdrawn, ByteView reached, std::optional<float> rate) {
  if (withdrawn.empty() && reached.empty()) return;
  auto flows = std::make_shared<FlowRoutes>(flows_ ? *flows_ : FlowRoutes{});
  for (FieldReader list(withdrawn); !list.rest().empty();) flows->erase(FlowMatch(list));
  for (FieldReader list(reached); !list.rest().empty();) flows->insert_or_assign(FlowMatch(list), rate);
  flows_ = std::move(flows);
}

bool BgpSession::covers_service(ByteView prefixes, internet::Family family) const {
  const IpAddress service =
      family == internet::kIpv4 ? peering_.service : internet::twin_of(peering_.service);
  for (FieldReader list(prefixes); !list.rest().empty();) {
    const int length = list.number<uint8_t>();
    if (length > service.bit_count()) throw std::out_of_range("the prefix is too long");
    Bytes address(service.bytes().size());
    std::ranges::copy(list.take((length + 7) / 8), address.begin());
    if (Prefix(IpAddress::from_bytes(address), length).contains(service)) return true;
  }
  return false;
}

void BgpSession::send(Type type, const Bytes& body) {
  output_.insert(output_.end(), kMarkerBytes, 0xff);
  append_number<uint16_t>(output_, kHeaderBytes + body.size());
  output_.push_back(static_cast<uint8_t>(type));
  output_.insert(output_.end(), body.begin(), body.end());
}

void BgpSession::finish(std::string reason) {
  state_ = State::over;
  prepends_ = {};
  flows_.reset();
  end_ = std::move(reason);
}

void BgpSession::fail(uint8_t code, uint8_t subcode, std::string reason) {
  send(Type::notification, {code, subcode});
  finish(std::move(reason));
}

}  // namespace seawall::lab::world
