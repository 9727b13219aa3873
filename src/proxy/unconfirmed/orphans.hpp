// The connections that a dead shard has left to the kernel.
//
// A shard that has waited long for a confirmation sees to it that its death closes the connection, and does
// not reset it. The kernel then keeps that connection until the application speaks or closes, or for
// net.ipv4.tcp_fin_timeout. So it shows a request that lies unread at one frozen process of a running server.
// Once the kernel has given one up, the application's end is watched instead. So it is for those that
// the kernel gave up before this run began, which the previous one has left in a file or with other nodes.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "base/loop.hpp"
#include "proxy/unconfirmed/far_end.hpp"
#include "proxy/unconfirmed/orphan_file.hpp"

namespace seawall::proxy {

class Orphans {
 public:
  using Connection = OrphanFile::Connection;
  using Connections = OrphanFile::Connections;
  using Listener = std::function<void(const Connections&)>;

  /// Each of the `files` is a whole copy, and none waits for another.
  Orphans(Loop& loop, std::function<bool(const Endpoint&)> is_application, const std::vector<Path>& files);

  /// A shard's death would make an orphan of this connection, for as long as that permit is held.
  void foresee(const Connection& connection, std::weak_ptr<void> permit);

  /// Keeps a permit while the connections to applications that are orphans now may need it.
  void hold(std::shared_ptr<void> permit);
  /// Keeps one for that connection alone, which this host has given up, as it does in a long partition.
  void hold_for(const Connection& connection, std::shared_ptr<void> permit);
  [[nodiscard]] std::vector<std::shared_ptr<void>> held() const;

  /// Those at the far ends of the connections that it watches.
  [[nodiscard]] std::set<Endpoint> applications() const;
  /// How many of them lead there.
  [[nodiscard]] size_t count_at(const Endpoint& application) const;
  /// Lists the orphans now, and does not wait for a dying process.
  void look(Instant now);
  /// Whether it holds permits for connections that it has not listed yet.
  [[nodiscard]] bool has_yet_to_look() const { return awaits_all_; }

  /// Watches these too, which an earlier run has left.
  void await(Connections connections);
  void on_listing(Listener listener) { listener_ = std::move(listener); }

 private:
  struct Listing {
    Connections orphans;
    /// Their application has closed too, so no FarEnd need ask.
    std::set<Connection> ended;
  };

  [[nodiscard]] Listing list(Instant now) const;
  void list_for_next_run(Instant now);

  std::function<bool(const Endpoint&)> is_application_;
  std::vector<std::shared_ptr<void>> held_;  // for any of the connections that have none tied to them
  std::multimap<Connection, std::shared_ptr<void>> tied_;
  Connections awaited_;
  bool awaits_all_ = false;  // that the next look finds
  std::map<Connection, FarEnd> forgotten_;
  std::map<Connection, std::weak_ptr<void>> foreseen_;
  Timer next_look_;
  std::list<OrphanFile> files_;
  Listener listener_;
  Ticker listing_;
};

}  // namespace seawall::proxy
