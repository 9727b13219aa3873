// The store on etcd. The controller whose member leads etcd also leads Seawall, so a write takes one round
// trip.
//
// etcd's own leadership fences nothing, because a deposed member passes writes on. So a leader first puts its
// term under a key, and each of its writes is conditional on that key. witnesses.hpp says when one counts.
#pragma once

#include "store/member.hpp"
#include "store/store.hpp"

namespace seawall::store {

class Digest;

class EtcdStore final : public Store {
 public:
  explicit EtcdStore(node::Node& node, Force force = Force::no);

  void on_leadership(std::function<void(std::optional<Term>)> handler) override;
  [[nodiscard]] std::optional<Term> term() const override { return term_; }
  [[nodiscard]] Term first_term() const override { return {member_.epoch().resumed_ms}; }
  [[nodiscard]] Epoch epoch() const override { return member_.epoch(); }
  [[nodiscard]] std::optional<config::NodeId> leader() const override { return member_.leader(); }
  void read(const std::string& prefix, std::function<void(std::optional<std::vector<Entry>>)> done) override;
  [[nodiscard]] bool takes_writes() const override { return member_.can_confirm(); }
  void write(Term term, Write write, std::function<void(bool committed)> done) override;

 private:
  struct Unsent {
    Term term;
    Write write;
    std::function<void(bool)> done;
  };

  void send_writes();
  void follow_member(Instant now);
  void claim_term();
  void confirm(Mark mark, WriteKind kind, Instant began, std::function<void(bool)> done);
  void set_term(std::optional<Term> term);
  void keep_house(std::uint64_t revision);
  void free_space();

  node::Node& node_;
  ThreadPool readers_;
  ThreadPool writers_;  // apart from the readers, so that neither can starve the other
  Member member_;
  std::optional<Term> term_;
  std::shared_ptr<Digest> digest_;  // of that term
  bool is_claiming_ = false;
  bool has_joiner_ = false;
  std::vector<Unsent> unsent_;  // The next leader would act on what is in etcd, safe or not.
  std::vector<std::function<void(std::optional<Term>)>> handlers_;
  Instant next_housekeeping_;
  Instant next_freeing_;
  std::uint64_t revision_to_compact_ = 0;
  Ticker ticker_;
};

}  // namespace seawall::store
