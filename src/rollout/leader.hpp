// The rule log during one controller's term. It takes each version from the editor through the states that
// protocol.hpp describes, and makes writers wait when the sites fall behind.
#pragma once

#include "config/rules_settings.hpp"
#include "rollout/editor.hpp"
#include "rollout/feed.hpp"
#include "rollout/lineage.hpp"
#include "rollout/progress.hpp"
#include "rollout/recovery.hpp"

namespace seawall::rollout {

/// What the log needs to know of the mesh.
struct Setup {
  std::vector<NodeId> sites;
  Roster gateways;
  std::vector<Prefix> own_addresses;  ///< No rule may block them.
  std::vector<std::uint16_t> service_ports;
  config::RulesSettings settings;
  std::vector<Prefix> partners;     ///< From mesh.toml. No automatic ban stays on them.
  std::uint32_t deleted_sites = 0;  ///< How many the profile names. It only grows.
};

/// What a controller's shell provides.
struct Surroundings {
  mesh::Mesh& mesh;
  store::Store& store;
  Background editing;
  Background compacting;
  std::function<std::int64_t()> unix_time_ms;  ///< It may jump.
};

class Leader {
 public:
  Leader(Surroundings surroundings, store::Term term, Recovered recovered, Setup setup, Instant now);

  void configure(Setup setup);
  void set_live_clients(std::shared_ptr<const rules::LiveClients> clients) { clients_ = std::move(clients); }
  /// Only from a node that follows this log.
  void handle_ask(NodeId from, const wire::Ask& ask, Instant now);
  void handle_session(NodeId peer) { feed_.handle_session(peer); }
  void tick(Instant now);

  /// These call back only with what is stored, and never once the leader has gone.
  void submit(Submission submission, Editor::Done done);
  [[nodiscard]] bool inspect(Look look);
  /// Calls back when the version is acknowledged, or when `patience` runs out.
  void await_acknowledgement(Version version, Duration patience, std::function<void()> done);

  /// Ends the hold that follows a loss of the store, and lets the sites have the log as it now is.
  void resume(std::function<void()> on_stored = [] {});
  /// Gives up what else the store has lost.
  void accept_loss() { writer_.accept_loss(); }
  /// Call once enough nodes have been heard, and have nothing that the log lacks.
  void note_checked() { writer_.note_checked(); }
  /// Likewise once their word is enough for a backup.
  void note_proven() { writer_.note_proven(); }
  [[nodiscard]] bool is_proven() const { return state().proven_in_term() == first_term_.value; }

  /// Whether that has happened since the store last started from a disk. Until then nothing is sent.
  [[nodiscard]] bool is_checked() const { return rollout::is_checked(state(), first_term_); }
  [[nodiscard]] const stored::State& state() const { return writer_.stored(); }
  [[nodiscard]] bool is_on_hold() const { return writer_.stored().on_hold(); }
  [[nodiscard]] bool is_idle() const { return writer_.is_idle(); }
  [[nodiscard]] Version head() const { return {writer_.stored().head()}; }
  [[nodiscard]] Version released() const { return {writer_.stored().released()}; }
  [[nodiscard]] Version acknowledged() const { return acknowledged_; }
  [[nodiscard]] rules::LogTime clock() const;
  [[nodiscard]] const Editor& editor() const { return editor_; }
  [[nodiscard]] const Progress& progress() const { return progress_; }
  [[nodiscard]] rules::Capacity capacity() const { return capacity_; }
  [[nodiscard]] size_t log_bytes() const { return stored_.bytes() + served_.bytes(); }
  /// How long the oldest version has waited for the sites.
  [[nodiscard]] Duration lag() const {
    return unstaged_.empty() ? Duration{} : now_ - unstaged_.front().since;
  }

 private:
  struct Unstaged {
    Version version;
    Instant since;
    size_t records;
  };
  struct Waiter {
    Instant deadline;
    std::function<void()> done;
  };

  /// Whether versions are stored, but go no further.
  [[nodiscard]] bool withholds() const;
  [[nodiscard]] std::optional<rules::Circumstances> circumstances(bool is_urgent) const;
  void on_version(const stored::Receipt& receipt, rules::Edited edited, const History::Evicted& evicted,
                  std::optional<Roster> roster);
  void on_stored();
  void when_stored(Version version, std::function<void()> done);
  void advance();
  void send_partners(NodeId node, Instant now);
  void answer_waiters();
  void do_chores();

  Surroundings surroundings_;
  store::Term term_;
  store::Term first_term_;
  Setup setup_;
  Instant now_;
  Instant clock_origin_;
  std::shared_ptr<const rules::LiveClients> clients_ = std::make_shared<rules::LiveClients>();

  Editor editor_;
  Roster roster_;  // as of the editor's last version
  Version roster_since_;
  store::Term last_term_;                               // that wrote it
  std::deque<std::pair<DeltaPtr, DeltaPtr>> unstored_;  // as stored, and as served
  std::multimap<Version, std::function<void()>> awaiting_store_;
  std::vector<std::function<void()>> awaiting_resumption_;
  LogWriter writer_;
  Archive stored_;
  Archive served_;
  Feed feed_;

  Progress progress_;
  rules::Capacity capacity_;
  std::map<NodeId, Instant> next_partners_;
  std::deque<Unstaged> unstaged_;
  size_t unstaged_records_ = 0;
  Version staged_;
  Version announced_release_;
  Version acknowledged_;
  std::multimap<Version, Waiter> awaiting_acknowledgement_;

  Instant next_protection_;
  bool changing_roster_ = false;
  bool expiring_ = false;
};

/// A write that the controllers make by themselves, as the user "seawall/NAME".
Submission automatic_write(const std::string& name, std::string summary, rules::Edit edit);

}  // namespace seawall::rollout
