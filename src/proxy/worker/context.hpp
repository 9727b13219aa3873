// What the connections of one worker share.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/random.hpp"
#include "detour/pipes.hpp"
#include "proxy/hiding/hider.hpp"
#include "proxy/keys/policy.hpp"
#include "proxy/outcomes.hpp"
#include "proxy/worker/abandoned.hpp"
#include "proxy/worker/access_log.hpp"
#include "proxy/worker/pool.hpp"
#include "proxy/worker/uplink.hpp"

namespace seawall::proxy {

/// A reload makes a new one. Requests in flight keep the one that they began with.
struct Service {
  std::string name;
  Endpoint endpoint;
  std::optional<TlsContext> tls;
  Hider& hider;  ///< The same for every version.
  Pool pool;
  KeyPolicy keys;
};

/// Both throw InputError for unusable keys or certificates, and return nothing for plain HTTP.
std::optional<TlsContext> client_tls(const wire::Service& service);
std::optional<TlsContext> application_tls(const wire::Service& service);

struct Context {
  Poller poller;
  Uplink uplink;
  Abandoned abandoned;
  detour::Pipes pipes{secret_number()};
  AccessLog access_log;
  Counters counters;
  wire::Conditions conditions;
  Duration idle_timeout{};
  Duration application_timeout{};
  size_t held_bytes = 0;  ///< Of bodies, over all requests in flight.
};

/// One body's part of Context::held_bytes.
class HeldBytes {
 public:
  explicit HeldBytes(Context& context) : total_(context.held_bytes) {}
  HeldBytes(const HeldBytes&) = delete;
  HeldBytes& operator=(const HeldBytes&) = delete;
  ~HeldBytes() { total_ -= own_; }

  /// What is held by choice gives way first.
  enum class Need : std::uint8_t { must_hold, can_do_without };

  /// False if the worker holds too much to let this body grow further. Small bodies always fit.
  bool grow_to(size_t bytes, Need need = Need::must_hold) {
    constexpr size_t kAlwaysFits = size_t{32} << 10;
    constexpr size_t kWorkerLimit = size_t{256} << 20;
    total_ += bytes - std::exchange(own_, bytes);
    return bytes <= kAlwaysFits || total_ <= (need == Need::must_hold ? kWorkerLimit : kWorkerLimit / 2);
  }

 private:
  size_t& total_;
  size_t own_ = 0;
};

}  // namespace seawall::proxy
