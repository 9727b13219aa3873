// Keeps the addresses of applications that mesh.toml names by host name. Each look-up runs on a thread of its
// own, so a name server that hangs delays nothing else.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <set>
#include <string>

#include "base/time.hpp"
#include "config/mesh_config.hpp"

namespace seawall::gateway {

/// Asks the system's resolver, and waits. Throws Error if the name has no address.
std::set<IpAddress> look_up(const std::string& name);
/// Throws Error if one is `announced`: each request would go round the mesh for ever.
void require_outside(const std::vector<Prefix>& announced, const std::string& name,
                     const std::set<IpAddress>& addresses);
std::string to_string(const std::set<IpAddress>& addresses);

class Resolver {
 public:
  /// The system's resolver does not say how long an answer lasts.
  static constexpr Duration kPeriod = 5s;
  /// For so long, an address that a name has lost may still be mentioned in answers.
  static constexpr Duration kMemory = 1h;

  using LookUp = std::function<std::set<IpAddress>(const std::string& name)>;

  explicit Resolver(LookUp look_up = gateway::look_up) : look_up_(std::move(look_up)) {}

  /// Follows the names of all origins, since all their addresses are hidden.
  void configure(const config::MeshConfig& mesh, config::NodeId gateway, Instant now);
  /// Begins and collects look-ups. True if any addresses have changed, or a first look-up has ended.
  bool poll(Instant now);
  /// Whether the first look-up of its name is still under way.
  [[nodiscard]] bool is_starting(const config::Application& application) const;

  /// From the last look-up that gave any. Those that would expose this origin are left out.
  [[nodiscard]] std::set<IpAddress> addresses(const config::Application& application) const;
  /// All that any name has, or had within kMemory, even if they were left out.
  [[nodiscard]] std::vector<IpAddress> recent() const;

 private:
  struct Name {
    bool is_own = false;
    std::optional<bool> resolves;  // as of the last look-up
    std::set<IpAddress> addresses;
    std::set<IpAddress> left_out;
    Instant due;
    std::future<std::set<IpAddress>> answer;
  };

  bool collect(const std::string& text, Name& name);
  /// Moves those of `found` that would expose this origin to `left_out`. True if that has changed.
  bool leave_out_exposed(const std::string& text, Name& name, std::set<IpAddress>& found) const;

  LookUp look_up_;
  config::Origin origin_;
  std::vector<Prefix> announced_;
  std::map<std::string, Name> names_;
  std::map<IpAddress, Instant> last_seen_;
};

}  // namespace seawall::gateway
