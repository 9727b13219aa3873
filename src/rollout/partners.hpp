// The list "protected" on its way to the gateways, whose own defences must spare what it holds. The log that
// they relay names no lists, so this one travels whole, whenever a gateway's digest of it is not the
// leader's. Sites get it too, for the gateways that hear no controller.
#pragma once

#include "rollout/protocol.hpp"
#include "rules/prefix_set.hpp"

namespace seawall::rollout {

class Partners {
 public:
  explicit Partners(rules::PrefixSet prefixes = {}, Version version = {});
  /// Nothing if the message is damaged or of another format.
  static std::optional<Partners> from_message(ByteView message);

  [[nodiscard]] bool contains(const IpAddress& address) const {
    return prefixes_.container_of({address, address.bit_count()}).has_value();
  }
  /// The addresses that are in both.
  [[nodiscard]] Partners shared_with(const Partners& other) const;
  [[nodiscard]] const rules::PrefixSet& prefixes() const { return prefixes_; }
  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] const std::string& message() const { return message_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }

 private:
  rules::PrefixSet prefixes_;
  Version version_;
  std::string message_;
  std::uint64_t digest_ = 0;
};

}  // namespace seawall::rollout
