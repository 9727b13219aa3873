// A neighbour's end of one BGP-4 session (RFC 4271, with the 4-byte AS numbers of RFC 6793), free of sockets
// and clocks. It announces nothing. It is the lab's only source for what a site announces.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "base/time.hpp"
#include "lab/internet/twins.hpp"
#include "lab/world/neighbours/flow_filter.hpp"

namespace seawall::lab::world {

constexpr Duration kBgpHoldTime = 3s;

struct BgpPeering {
  std::uint32_t own_asn = 0;
  std::uint32_t site_asn = 0;
  IpAddress router_id;
  IpAddress service;  ///< Only a route that covers this address or its twin matters.
};

class BgpSession {
 public:
  /// Starts on a fresh TCP connection, with our OPEN ready to send.
  BgpSession(const BgpPeering& peering, Instant now);

  void handle_bytes(ByteView bytes, Instant now);
  void handle_time(Instant now);
  /// The bytes to send next.
  Bytes poll_output();

  [[nodiscard]] bool established() const { return state_ == State::established; }
  /// Why the session is over, once it is. Its routes went with it.
  [[nodiscard]] const std::optional<std::string>& end() const { return end_; }
  /// How often the site has prepended its AS to the service's route, or nothing while there is no route.
  [[nodiscard]] std::optional<int> prepends(internet::Family family = internet::kIpv4) const {
    return prepends_[family];
  }
  /// Null before the first. Each change makes a new set.
  [[nodiscard]] const SharedFlowRoutes& flows() const { return flows_; }

 private:
  enum class State : std::uint8_t { open_sent, open_confirm, established, over };
  enum class Type : std::uint8_t { open = 1, update = 2, notification = 3, keepalive = 4 };

  void handle_message(Type type, ByteView body);
  void handle_open(ByteView body);
  void handle_update(ByteView body);
  void handle_flows(ByteView withdrawn, ByteView reached, std::optional<float> rate);
  [[nodiscard]] bool covers_service(ByteView prefixes, internet::Family family) const;
  void send(Type type, const Bytes& body = {});
  void finish(std::string reason);
  void fail(std::uint8_t code, std::uint8_t subcode, std::string reason);

  BgpPeering peering_;
  State state_ = State::open_sent;
  Instant last_heard_;
  Instant last_keepalive_;
  Bytes input_;
  Bytes output_;
  std::array<std::optional<int>, internet::kFamilyCount> prepends_;
  SharedFlowRoutes flows_;
  std::optional<std::string> end_;
};

}  // namespace seawall::lab::world
