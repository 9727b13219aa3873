// Merchants, shoppers and bots with traits, in front of Origins, on virtual time. Each request is sent when
// it is due, whatever became of the earlier ones.
#pragma once

#include "tests/admission/origins.hpp"

namespace seawall::admission {

/// One request, in the terms in which a client can vary it.
struct Call {
  enum Route : std::uint8_t { charge = 1, look_up, page, token };

  std::uint32_t address = 0;
  std::uint64_t route = 0;
  std::uint64_t shape = 0;
  std::uint64_t credential = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t header_order = 0;
  std::uint64_t agent = 0;
  bool keeps_alive = false;
  double rejected_share = 0;      ///< Of such calls, by the application.
  std::optional<IpAddress> ipv6;  ///< In place of `address`, for a call that does not keep alive.

  void use_software(std::uint64_t software) { fingerprint = header_order = agent = software; }
};

class Market {
 public:
  struct Score {
    double due = 0;
    double on_time = 0;
    double failed = 0;  ///< After all retries.

    [[nodiscard]] double share() const { return on_time / due; }
  };
  using Caller = std::function<Call()>;

  static constexpr std::uint64_t kChrome = 10;

  /// Customers ask for `load` of the caps from now on: five sixths from merchants, and the rest from
  /// shoppers.
  Market(const Layout& layout, double load);

  /// Poisson arrivals from now on, at a share of the caps.
  void add(double load, Score& score, Caller caller, Duration span = 24h);
  void run_for(Duration span);
  /// Only what is due from now on counts.
  void begin_scoring();
  /// Its clients connect again.
  void kill(size_t gateway);

  /// By Zipf's law.
  size_t some_merchant();
  /// From its server. A quarter of merchants open a connection for each request.
  Call business_of(size_t merchant);
  /// From a new address, with a browser and the merchant's public credential.
  Call shopping_at(size_t merchant);
  /// One of so many that are spread over the clients' own networks.
  std::uint32_t bot_address(size_t count);

  /// In a random /64 of that prefix.
  IpAddress ipv6_within(std::string_view prefix);

  Origins origins;
  Random& random = origins.random;
  const double caps;
  int retries = 0;        ///< Of each refused customer, a second or two later and on a new connection.
  double ipv6_share = 0;  ///< Of shoppers. They are in the eight /32s of 3fff::/29.
  Score large_merchants;  ///< The first five.
  Score merchants;        ///< The others.
  Score shoppers;
  Score bots;

 private:
  void arrive(double rps, Instant end, const std::shared_ptr<std::function<void()>>& action);
  void send(const Call& call, Score& score, Instant due, int retries_left);
  std::optional<size_t> dial(const IpAddress& client);

  std::vector<double> business_up_to_;
  absl::flat_hash_map<std::uint32_t, std::vector<size_t>>
      idle_;                                    ///< The gateways of each address's connections.
  std::deque<std::vector<flows::Room>> rooms_;  ///< Of the last few ticks. Sites know the oldest.
  Instant scored_from_;
  std::uint64_t last_connection_ = 0;
};

}  // namespace seawall::admission
