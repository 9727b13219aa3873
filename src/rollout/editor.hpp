// Turns writes into numbered versions, one at a time. The rule book lives off the loop, because parsing and
// checking a million rules takes seconds. It runs ahead of the store: if a write then fails, the term is over
// and the book goes with it.
#pragma once

#include <deque>

#include "rollout/history.hpp"
#include "rollout/look_queue.hpp"
#include "rollout/partners.hpp"
#include "rules/book.hpp"

namespace seawall::rollout {

struct Submission {
  stored::Receipt receipt;                 ///< Its author's part: user, id, digest, time, summary and note.
  std::function<rules::Edit()> make_edit;  ///< Runs off the loop, and may throw InputError.
  size_t bytes = 0;                        ///< What it holds in memory while it waits.
  std::optional<Roster> roster;            ///< A new one, from this version on.
  bool skip_if_idle = false;               ///< Makes no version unless it changes a rule.
  bool is_urgent = false;                  ///< Goes before those that wait, and does not wait for the sites.
};

struct Verdict {
  enum class Kind : std::uint8_t {
    accepted,  ///< Also for a retry, with the first receipt.
    tried,     ///< A dry run, or nothing to do.
    bad_input,
    refused,
    early,  ///< It cannot be judged yet.
    busy,
  };
  Kind kind = Kind::accepted;
  std::string reason;  ///< For a dry run, why the real write would be refused.
  stored::Receipt receipt;
  rules::Pages changes;  ///< Of a dry run.
  double cut_off_share = 0;

  [[nodiscard]] bool failed() const { return kind != Kind::accepted && kind != Kind::tried; }
};

class Editor {
 public:
  using Done = std::function<void(Verdict)>;
  struct Hooks {
    /// Nothing while writers must wait. The editor fills in the version.
    std::function<std::optional<rules::Circumstances>(bool is_urgent)> circumstances;
    std::function<void(const stored::Receipt&, rules::Edited, const History::Evicted&, std::optional<Roster>)>
        on_version;
  };

  Editor(std::shared_ptr<rules::Book> book, History history, Version last, Background background,
         Hooks hooks);

  /// An accepted write is not stored yet when `done` is called.
  void submit(Submission submission, Done done);
  /// False if that user has too many waiting. A write waits for one look at most.
  [[nodiscard]] bool inspect(Look look);
  /// Call when writers may have to wait no longer.
  void resume();

  [[nodiscard]] const History& history() const { return history_; }
  [[nodiscard]] Version last() const { return last_; }
  [[nodiscard]] size_t rule_count() const { return rule_count_; }
  [[nodiscard]] size_t detailed_count() const { return detailed_count_; }
  [[nodiscard]] bool fits(rules::Capacity capacity) const {
    return rule_count_ <= capacity.rules && detailed_count_ <= capacity.detailed_rules;
  }
  /// Zero if nothing expires.
  [[nodiscard]] rules::LogTime next_expiry() const { return next_expiry_; }
  [[nodiscard]] const Partners& partners() const { return partners_; }
  [[nodiscard]] size_t waiting() const { return queue_.size(); }

 private:
  struct Job;

  static void run(Job& job, rules::Book& book, const rules::Circumstances& circumstances);
  std::optional<Verdict> recognise_retry(const stored::Receipt& receipt) const;
  bool start_write();
  void start_look();
  void finish(Job& job, Submission submission, const Done& done);

  std::shared_ptr<rules::Book> book_;
  History history_;
  Version last_;
  Background background_;
  Hooks hooks_;
  std::deque<std::pair<Submission, Done>> queue_;
  size_t queued_bytes_ = 0;
  LookQueue looks_;
  size_t writes_before_look_ = 0;  // those that waited during the last look
  bool working_ = false;
  size_t rule_count_;
  size_t detailed_count_;
  rules::LogTime next_expiry_;
  Partners partners_;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout
