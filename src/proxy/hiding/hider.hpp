// Which addresses are kept out of a service's answers.
//
// To mask an address is to confirm it: an outsider has the application echo his guesses, and watches for the
// mask. For a private address that is harmless, since he cannot reach it. A public one that the application
// has no way to know, such as a gateway's outside address, is therefore never masked. See
// journal/decisions/hiding/hiding-without-an-oracle.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "proxy/hiding/mentions.hpp"
#include "proxy/http/message.hpp"

namespace seawall::proxy {

/// Whether the internet has no route to it.
bool is_private(const IpAddress& address);
bool is_loopback(const IpAddress& address);

/// The outsider whom an answer is for.
struct Viewer {
  bool uses_tls = false;
  const Head& request;  ///< It has a Host.
  std::string_view request_body;
  /// For a guest: what its home hides, and this gateway does not yet.
  std::span<const IpAddress> also_hidden;
};

class Hider {
 public:
  struct Addresses {
    std::vector<IpAddress> known;        ///< Those of the origins that an application can know.
    std::vector<IpAddress> outside;      ///< The gateways' ends of the tunnels.
    std::vector<Endpoint> applications;  ///< This origin's.
    std::vector<Prefix> shown;           ///< Exempt from all of the above.
  };

  /// Hides nothing.
  Hider() = default;
  explicit Hider(const Addresses& addresses);

  /// An application has seen this address as its peer's.
  void add_source(const IpAddress& address);

  [[nodiscard]] bool is_on() const { return is_on_; }
  [[nodiscard]] bool with_ipv6(const Viewer& viewer) const;
  [[nodiscard]] bool hides(const IpAddress& address) const;
  /// Whether the operator has exempted it.
  [[nodiscard]] bool shows(const IpAddress& address) const;
  [[nodiscard]] std::vector<IpAddress> hidden() const;

  /// The public addresses of the origins that a request held. It is searched only when that matters, and
  /// once.
  using Guesses = std::optional<std::vector<IpAddress>>;
  /// What must be masked in a text for that viewer.
  [[nodiscard]] std::vector<Mention> find(std::string_view text, const Viewer& viewer,
                                          Guesses& guesses) const;

 private:
  enum class Rule : std::uint8_t { mask, mask_unless_guessed, warn };

  void add(const IpAddress& address, Rule if_public);
  [[nodiscard]] std::optional<Rule> rule_for(const IpAddress& address, const Viewer& viewer) const;
  [[nodiscard]] std::vector<IpAddress> find_guesses(const Viewer& viewer) const;
  [[nodiscard]] bool is_viewers_loopback(const IpAddress& address, std::string_view after) const;

  absl::flat_hash_map<IpAddress, Rule> secrets_;
  std::vector<Endpoint> applications_;
  std::vector<Prefix> shown_;
  IpAddress last_source_;
  bool is_on_ = false;
  bool with_ipv6_ = false;
  mutable bool has_warned_ = false;
};

}  // namespace seawall::proxy
