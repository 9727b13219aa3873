// What the calls of the rules API share: they need a leader, and must be answered even if it goes meanwhile.
#pragma once

#include "node/node.hpp"
#include "rollout/controller_logic.hpp"

namespace seawall::rollout::api {

/// Typed access to a call's query. Each throws InputError.
class Parameters {
 public:
  /// A misspelt "dry_run" must not make a real write, so a name that is not `known` is refused.
  Parameters(const http::Query& query, const std::vector<std::string_view>& known);

  [[nodiscard]] bool has(const std::string& name) const { return query_.contains(name); }
  [[nodiscard]] std::string text(const std::string& name, std::string_view fallback = "") const;
  [[nodiscard]] bool flag(const std::string& name) const;
  [[nodiscard]] std::uint64_t number(const std::string& name, std::uint64_t fallback,
                                     std::uint64_t max) const;
  /// How long to wait for an acknowledgement.
  [[nodiscard]] Duration patience() const;

 private:
  const http::Query& query_;
};

struct Call {
  const http::Request& request;
  Parameters parameters;
  Leader& leader;
  bool knows_clients;
  http::Respond respond;  ///< Does nothing if the leader has gone, and the caller has had a 503.
};

class Routes {
 public:
  Routes(node::Node& node, store::Store& store, ControllerLogic& logic)
      : node_(node), store_(store), logic_(logic) {}

  void add(const std::string& method, const std::string& path, std::vector<std::string_view> parameters,
           std::function<void(const Call&)> handler);
  /// Call when the leader has gone.
  void abandon_calls();
  /// Call at every tick. Answers the writes that the store would keep waiting.
  void abandon_stuck_writes();

  /// A backup of a store that has lost its rules would replace the good one.
  [[nodiscard]] std::optional<http::Response> refuse_copy() const;
  /// That of the rules also waits for the nodes that may know later ones.
  [[nodiscard]] std::optional<http::Response> refuse_backup() const;
  /// The nodes that an unchecked store waits for, in words.
  [[nodiscard]] std::string unheard() const;
  /// Why the sites may enforce other rules than the store has. Empty if they do not. It needs a leader.
  [[nodiscard]] std::string doubt() const;
  [[nodiscard]] node::Node& node() const { return node_; }
  [[nodiscard]] store::Store& store() const { return store_; }
  [[nodiscard]] ControllerLogic& logic() const { return logic_; }
  [[nodiscard]] Leader* leader() const { return logic_.leader(); }

 private:
  struct OpenCall {
    http::Respond respond;
    bool is_write = false;
  };

  void finish(std::uint64_t number, http::Response response);
  /// Answers reads once a quorum says that this controller still leads. One that was paused cannot know.
  void confirm_reads();

  node::Node& node_;
  store::Store& store_;
  ControllerLogic& logic_;
  std::map<std::uint64_t, OpenCall> open_calls_;
  std::uint64_t next_call_ = 0;
  std::map<std::uint64_t, http::Response> unconfirmed_;
  std::map<std::uint64_t, http::Response> confirming_;
  Lifetime lifetime_;
};

void add_write_routes(Routes& routes);
void add_read_routes(Routes& routes);

http::Json summarise(const Leader& leader);
/// The version and the counts.
http::Json describe_effect(const stored::Receipt& receipt);

}  // namespace seawall::rollout::api
