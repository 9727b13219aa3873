// What a gateway knows of the applications' servers, by address: where their names lead, how their checks
// went, and which may hold unread requests. DNS and reloads only say which are listed now. An entry stays for
// an hour longer, and the table is saved, so that neither a change nor a restart makes the gateway forget
// one.
#pragma once

#include <list>

#include "base/state_file.hpp"
#include "gateway/servers.pb.h"
#include "gateway/supervisor/resolver.hpp"
#include "proxy/checks/health.hpp"

namespace seawall::gateway {

class ServerTable {
 public:
  /// For so long, a server that has left may still be mentioned in answers. A restart begins the time anew.
  static constexpr Duration kMemory = 1h;

  /// Each of the `files` is a whole copy. It begins with the first that can be read.
  ServerTable(Loop& loop, const std::vector<Path>& files, Resolver::LookUp look_up = look_up_again);

  /// A gateway serves only once it has tried all names, and its name server may ignore those of other
  /// origins. So a successor tries the new ones while its predecessor still serves, and leaves the answers
  /// beside that one's first `file`.
  static void look_ahead(const config::MeshConfig& mesh, config::NodeId gateway, const Path& file,
                         Duration patience);

  /// The first call waits briefly for names that no earlier run has looked up.
  void configure(const config::MeshConfig& mesh, config::NodeId gateway, Instant now);
  /// True if the resolver's addresses or hidden() may have changed.
  bool poll(Instant now);
  /// `watched` are the servers that may hold unread requests.
  void note(const std::vector<proxy::HealthChecks::Finding>& findings, const std::vector<Endpoint>& watched,
            Instant now);

  [[nodiscard]] const Resolver& resolver() const { return resolver_; }
  /// The addresses of all origins' servers, as far as this gateway can tell.
  [[nodiscard]] std::vector<IpAddress> hidden() const;
  /// Those of its own origin, whose names the other origins may be unable to resolve.
  [[nodiscard]] std::vector<IpAddress> own() const;
  [[nodiscard]] std::vector<Endpoint> watched() const;
  [[nodiscard]] proxy::HealthChecks::History history(const Endpoint& server) const;

 private:
  struct Host {
    Instant last_seen;
    bool is_own = false;
    std::map<std::uint16_t, SavedServers::Port> ports;
  };

  void restore_hosts(const SavedServers& saved);
  Host& see(const IpAddress& address, bool is_own, Instant now);
  void see_listed(Instant now);
  void save();

  Resolver resolver_;
  std::vector<std::pair<config::Application, bool>> listed_;  // with whether it is this origin's
  bool is_configured_ = false;
  std::map<IpAddress, Host> hosts_;
  std::string saved_;
  std::list<StateFile> files_;
};

}  // namespace seawall::gateway
