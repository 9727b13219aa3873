// What every daemon is made of: an event loop, the config, the mesh, an API, metrics and a life cycle.
// A daemon builds a Node, builds its components on it, and calls run().
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/files.hpp"
#include "base/loop.hpp"
#include "config/mesh_config.hpp"
#include "http/api.hpp"
#include "mesh/lanes.hpp"
#include "node/metrics.hpp"

namespace seawall::identity {
struct Profile;
}

namespace seawall::node {

struct Directories {
  Path config = "/etc/seawall";     ///< As `seawall init` wrote it. The certificate says which node this is.
  Path state = "/var/lib/seawall";  ///< The node's disk.
  Path runtime = "/run/seawall";    ///< Sockets, and whatever must not outlive a reboot.
};

/// In the runtime directory.
constexpr const char* kApiSocket = "api.sock";

std::string_view version();

class Node {
 public:
  /// A standby runs beside a site's daemon, so it has no API and reports to nobody.
  enum class Part : std::uint8_t { daemon, standby };

  /// Throws InputError if the config is bad, or its certificate is not that of a node in this role.
  Node(config::Role role, Directories directories, Part part = Part::daemon);
  ~Node();

  Loop& loop();
  mesh::Mesh& mesh();
  mesh::Lanes& lanes();
  /// Served on runtime/api.sock, and through any controller below /v1/nodes/NAME.
  http::Router& api();

  /// Sees each call that arrives over HTTP before the router does, and returns true to take it.
  void intercept_api(std::function<bool(const http::Request&, const http::Respond&)> intercept);
  /// Calls another node's API through the mesh. Only controllers are obeyed.
  void call_api(config::NodeId node, const http::Request& request, http::Respond respond);

  [[nodiscard]] const Directories& directories() const;
  /// A reload replaces the content, so keep no pointers into it.
  [[nodiscard]] const config::MeshConfig& config() const;
  [[nodiscard]] const config::Member& self() const;
  [[nodiscard]] const identity::Profile& profile() const;
  /// A hash of the certificate authority, which tells this mesh's files from another's.
  [[nodiscard]] std::uint64_t authority() const;

  /// {"version", "config", "knock_key_tag", "uptime_s", "lacks", and each section}
  [[nodiscard]] http::Json status() const;
  /// Whether this site's path to that gateway does.
  [[nodiscard]] bool loses_long_packets(config::NodeId gateway) const;
  /// Adds a small section to the status that goes to the controllers every second.
  void add_status(const std::string& section, std::function<http::Json()> describe);
  void add_metrics(std::function<void(Metrics&)> collect);
  /// The node is ready once every need is met. `what` completes "ams lacks ...".
  void add_need(std::string what, std::function<bool()> is_met);
  /// For needs that come and go with the config: `unmet` names those that are not met now.
  void add_needs(std::function<std::vector<std::string>()> unmet);

  /// Begins each reload, for work that is too slow for the loop. The reload goes on within `done`, unless
  /// that is given an error.
  using Preparation =
      std::function<void(const identity::Profile& fresh, std::function<void(const std::string& error)> done)>;
  void prepare_reloads(Preparation prepare);
  /// Called next in a reload, with config() as it would be. It must change nothing. An Error from it refuses
  /// the whole reload.
  void before_reload(std::function<void()> check);
  /// Runs those checks alone.
  void check_reload(identity::Profile fresh);
  /// Called on `seawall reload` or SIGHUP, once the new config has passed every check. An Error from it
  /// reaches the operator.
  void on_reload(std::function<void()> handler);
  /// Called on SIGTERM or SIGINT. The loop stops once every handler has called `done`.
  void on_shutdown(std::function<void(std::function<void()> done)> handler);
  /// Tells systemd that start-up is over.
  void notify_ready();

  /// Runs the loop until a shutdown has finished or stop() is called.
  void run();
  void stop();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::node
