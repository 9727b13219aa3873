// The rival of the flow directory: a keyed tag in the gateway's initial sequence number, which comes back in
// every acknowledgement, so that a site can recognise a flow without having been told of it.
//
//   initial number = gateway (5 bits) | keyed hash of the flow + what the handshake needs (27 bits)
//
// A site passes an acknowledgement that lies within kWindow of the hash, and the gateway drops what is
// forged.
#pragma once

#include <vector>

#include "filter/cookie.hpp"

namespace seawall::experiments {

class SequenceTags {
 public:
  /// Half of the window holds the handshake's 5 option bits and 14 of its MAC. The other half is all that the
  /// service may send, after which the flow must be closed, or published after all.
  static constexpr std::uint32_t kWindow = 1U << 20;

  explicit SequenceTags(std::vector<filter::CookieKey> gateway_keys) : keys_(std::move(gateway_keys)) {}

  [[nodiscard]] std::uint32_t initial_number(std::uint32_t gateway, const packet::Flow& flow,
                                             std::uint32_t handshake_bits) const {
    std::uint64_t hash = 0;
    filter::siphash15(keys_[gateway].low, keys_[gateway].high,
                      std::uint64_t{flow.client.v4()} << 32 | flow.service.v4(),
                      std::uint64_t{flow.client_port} << 16 | flow.service_port, hash);
    return (gateway << kTagBits) + hash % ((1U << kTagBits) - kWindow) + handshake_bits % (kWindow / 2);
  }

  [[nodiscard]] bool passes(const packet::Flow& flow, std::uint32_t acknowledgement) const {
    const std::uint32_t gateway = acknowledgement >> kTagBits;
    return gateway < keys_.size() && acknowledgement - initial_number(gateway, flow, 0) < kWindow;
  }

 private:
  static constexpr std::uint32_t kTagBits = 27;

  std::vector<filter::CookieKey> keys_;
};

}  // namespace seawall::experiments
