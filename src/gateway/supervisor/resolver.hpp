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

/// Asks the system's resolver, and waits. Empty if the name has no address, and throws Error if that is not
/// known. If only the query for one family fails, that family's `known` addresses stand in.
std::set<IpAddress> look_up_again(const std::string& name, const std::set<IpAddress>& known);
/// Throws Error unless the name has an address.
std::set<IpAddress> look_up(const std::string& name);
/// Throws Error if one is `announced`: each request would go round the mesh for ever.
void require_outside(const std::vector<Prefix>& announced, const std::string& name,
                     const std::set<IpAddress>& addresses);
std::string to_string(const std::set<IpAddress>& addresses);

class Resolver {
 public:
  /// The system's resolver does not say how long an answer lasts.
  static constexpr Duration kPeriod = 5s;
  /// A name must have no address for three look-ups in a row to lose those that it had, since a name server
  /// that is starting, or a hosts file that is being written, denies names too.
  static constexpr Duration kLongestDenial = 13s;

  using LookUp =
      std::function<std::set<IpAddress>(const std::string& name, const std::set<IpAddress>& known)>;
  using Names = std::map<std::string, std::set<IpAddress>>;

  explicit Resolver(LookUp look_up = look_up_again) : look_up_(std::move(look_up)) {}

  /// Begins with what an earlier run's names() gave. Call it before configure().
  void restore(const Names& names);
  /// Follows the names of all origins, since all their addresses are hidden.
  void configure(const config::MeshConfig& mesh, config::NodeId gateway, Instant now);
  void keep_only_new_foreign_names() {
    std::erase_if(names_, [](const auto& entry) { return entry.second.is_own || entry.second.is_tried; });
  }
  /// Begins and collects look-ups. True if any addresses have changed, or a first look-up has ended.
  bool poll(Instant now);
  /// Blocks until the first look-ups that poll() has begun can be collected.
  void await_first(Instant deadline) const;
  /// Whether the first look-up of its name is still under way.
  [[nodiscard]] bool is_starting(const config::Application& application) const;
  [[nodiscard]] bool has_tried_all() const;

  /// From the last answer. Those that would expose this origin are left out.
  [[nodiscard]] std::set<IpAddress> addresses(const config::Application& application) const;
  /// Each name that has been tried, with its addresses, even those that were left out.
  [[nodiscard]] Names names() const;

 private:
  struct Name {
    bool is_own = false;
    bool is_tried = false;
    bool is_failing = false;
    std::optional<Instant> denied_since;
    std::set<IpAddress> addresses;
    Instant due;
    std::future<std::set<IpAddress>> answer;
  };

  bool collect(const std::string& text, Name& name, Instant now);
  void warn_of_exposed(const std::string& text, const Name& name) const;

  LookUp look_up_;
  config::Origin origin_;
  std::vector<Prefix> announced_;
  std::map<std::string, Name> names_;
};

}  // namespace seawall::gateway
