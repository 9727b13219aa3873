// Real voters on real nodes, and senders that stand for the owners. The senders' CPU is not counted.
#include <deque>
#include <numeric>

#include "bench/ledger/store.hpp"
#include "ledger/voter_thread.hpp"
#include "tests/ledger/mesh_shape.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::bench {
namespace {

using namespace ledger;

constexpr Duration kApplicationTime = 100ms;
constexpr std::uint64_t kRepeatEvery = 1000;
constexpr std::uint64_t kRepeatBit = 1ULL << 63;
constexpr size_t kNoteBytes = 75;
constexpr size_t kSealBytes = 40;
constexpr size_t kMaxBatchKeys = 500;
constexpr size_t kMaxOpenBatches = 100;

class Seat {
 public:
  Seat(const node::Directories& directories, const VoterLoad& load)
      : node(config::Role::gateway, directories),
        voter(node.self().id, directories.state / "ledger", false,
              {from_seconds(load.retention_s), from_seconds(load.answer_retention_s)},
              [this](Letters letters) {
                post(node.loop(), std::bind_front(&Seat::send, this, std::move(letters)));
              }) {
    for (const mesh::Topic topic : {mesh::Topic::ledger, mesh::Topic::ledger_log}) {
      node.mesh().on_receive(
          topic, [this](const mesh::Peer& from, ByteView bytes) { voter.deliver(from.id, as_text(bytes)); });
    }
    node.mesh().on_session([this](const mesh::Peer& peer) { voter.deliver(peer.id, {}); });
    thread_ = std::jthread([this] { node.run(); });
  }
  ~Seat() { node.stop(); }

  node::Node node;
  VoterThread voter;

 private:
  void send(const Letters& letters) {
    for (const auto& [to, bytes] : letters) {
      const bool is_page = unwrap(bytes)->kind == Kind::page;
      node.mesh().send_message(to, is_page ? mesh::Topic::ledger_log : mesh::Topic::ledger, as_bytes(bytes));
    }
  }

  std::jthread thread_;
};

class Sender {
 public:
  /// Its keys are numbered from `first`.
  Sender(const node::Directories& directories, const VoterLoad& load, std::uint64_t first)
      : node(config::Role::gateway, directories), load_(load), first_(first) {
    load_.keys_per_s /= load.senders;
    for (std::uint32_t& size : answer_sizes_)
      size = kSealBytes + std::min(load.median_answer_bytes * std::exp(1.411 * random_.normal()), 250'000.0);
    node.mesh().on_receive(mesh::Topic::ledger, [this](const mesh::Peer&, ByteView bytes) {
      handle_reply(unwrap(as_text(bytes))->body);
    });
  }

  void run(const Term& term) {
    term_ = term;
    start_ = Clock::now();
    cpu_s = -thread_cpu_seconds();
    const Ticker ticker(node.loop(), 2ms, [&](Instant now) {
      send_due(now);
      if (now - start_ >= from_seconds(load_.seconds)) node.stop();
    });
    node.run();
    cpu_s += thread_cpu_seconds();
  }

  node::Node node;
  double cpu_s = 0;
  std::atomic<std::uint64_t> yeses = 0;
  std::uint64_t wrong_votes = 0;
  std::vector<float> waits_ms;

 private:
  /// Open loop: a batch's wait counts from when its first key was due.
  void send_due(Instant now) {
    const double due = to_seconds(now - start_) * load_.keys_per_s;
    while (claimed_ + 1 <= due && due_times_.size() < kMaxOpenBatches * term_.members.size()) {
      sent_.emplace_back(now, claimed_);
      while (now - sent_.front().first > from_seconds(0.7 * load_.retention_s)) sent_.pop_front();
      const std::uint64_t claims_end = std::min<std::uint64_t>(due, claimed_ + kMaxBatchKeys);
      const std::uint64_t lag = to_seconds(kApplicationTime) * load_.keys_per_s;
      const std::uint64_t outcomes_end = claims_end - std::min(claims_end, lag);
      for (size_t seat = 0; seat < term_.members.size(); ++seat) send(seat, outcomes_end, claims_end);
      claimed_ = claims_end;
      settled_ = outcomes_end;
    }
  }

  [[nodiscard]] Attempt attempt(std::uint64_t number, State state, Request request) const {
    return {.key = key_number(first_ + number),
            .owner_run = 1,
            .number = number,
            .stamp = term_.number,
            .state = state,
            .request = request,
            .binding_size = 33};
  }

  void send(size_t seat, std::uint64_t outcomes_end, std::uint64_t claims_end) {
    batch_.clear();
    batch_.append(header_for(Kind::batch));
    put(batch_, BatchHead{++batches_, 1});
    for (std::uint64_t number = settled_; number < outcomes_end; ++number) {
      const bool stores = load_.median_answer_bytes > 0 && (load_.seats == 1 || number % 3 != seat);
      put_item(
          batch_, attempt(number, stores ? State::answered : State::answered_elsewhere, Request::update),
          std::string_view(filler_).substr(0, stores ? answer_sizes_[number % answer_sizes_.size()] : 0));
    }
    for (std::uint64_t number = claimed_; number < claims_end; ++number) {
      put_item(batch_, attempt(number, State::claimed, Request::claim),
               std::string_view(filler_).substr(0, kNoteBytes));
      if (number % kRepeatEvery != kRepeatEvery - 1) continue;
      const std::uint64_t kept = number - sent_.front().second;
      Attempt repeat = attempt(number - random_.below(kept), State::claimed, Request::claim);
      repeat.number = number | kRepeatBit;
      put_item(batch_, repeat);
    }
    due_times_[batches_] = start_ + from_seconds((claimed_ + 1) / load_.keys_per_s);
    node.mesh().send_message(term_.members[seat].node, mesh::Topic::ledger, as_bytes(batch_));
  }

  void handle_reply(std::string_view reply) {
    const auto due = due_times_.extract(take<ReplyHead>(reply)->batch.id);
    waits_ms.push_back(to_milliseconds(Clock::now() - due.mapped()));
    std::uint64_t count = 0;
    while (const auto vote = take<Vote>(reply)) {
      count += vote->kind == Vote::Kind::yes ? 1 : 0;
      wrong_votes += vote->kind != (vote->number >= kRepeatBit ? Vote::Kind::no : Vote::Kind::yes) ? 1 : 0;
      for (std::uint32_t rival = 0; rival < vote->rivals; ++rival) take_item(reply);
    }
    yeses += count;
  }

  Term term_;
  VoterLoad load_;
  std::uint64_t first_;
  Instant start_;
  Random random_{1};
  std::array<std::uint32_t, 10'007> answer_sizes_{};
  std::string filler_ = std::string(300'000, 'a');
  std::string batch_;
  std::uint64_t claimed_ = 0;
  std::uint64_t settled_ = 0;
  std::uint64_t batches_ = 0;
  std::deque<std::pair<Instant, std::uint64_t>> sent_;  ///< When, and from which key on. All are still kept.
  std::map<std::uint64_t, Instant> due_times_;
};

}  // namespace

void measure_voters(const VoterLoad& load, Figures& figures) {
  const test::LoopbackMesh files({.sites = 1, .gateways_per_origin = load.seats + load.senders});
  const auto gateway = [&](int index) { return files.directories(fmt::format("gateway-{}", index)); };
  std::deque<Sender> senders;
  std::vector<node::Node*> nodes;
  for (std::uint64_t index = 0; std::cmp_less(index, load.senders); ++index)
    nodes.push_back(&senders.emplace_back(gateway(load.seats + index), load, index << 48).node);
  std::deque<Seat> seats;
  Term term{{1}, static_cast<size_t>(load.seats / 2 + 1)};
  for (int index = 0; index < load.seats; ++index) {
    const Seat& seat = seats.emplace_back(gateway(index), load);
    const NodeId id = seat.node.self().id;
    const auto sees_it = [&](node::Node* node) { return node->mesh().find_peer(id) != nullptr; };
    if (!test::run_until(nodes,
                         [&] { return std::ranges::all_of(nodes, sees_it) && seat.voter.status().run != 0; }))
      throw Error("a voter did not start");
    term.members.push_back({id, seat.voter.status().run});
  }
  for (Seat& seat : seats) seat.voter.deliver({}, wrap(Kind::roster, roster_with({{}, {term}})));

  const auto yeses = [&] {
    return std::accumulate(senders.begin(), senders.end(), 0.0,
                           [](double sum, const Sender& sender) { return sum + sender.yeses; });
  };
  double cpu_s = -process_cpu_seconds();
  std::vector<std::jthread> threads;
  threads.reserve(senders.size());
  threads.reserve(senders.size());
  for (Sender& sender : senders) threads.emplace_back([&] { sender.run(term); });
  for (int minute = 1; minute * 60 <= load.seconds; ++minute) {
    const double before = yeses();
    std::this_thread::sleep_for(1min);
    fmt::print(stderr, "ledger: minute {}: {:.0f} keys/s, {:.2f} GB stored, {:.0f} MB resident\n", minute,
               (yeses() - before) / 60 / load.seats, seats.front().voter.status().size_bytes / 1e9,
               resident_bytes() / 1e6);
  }
  threads.clear();
  cpu_s += process_cpu_seconds();

  std::vector<float> waits;
  std::uint64_t wrong_votes = 0;
  for (const Sender& sender : senders) {
    cpu_s -= sender.cpu_s;
    wrong_votes += sender.wrong_votes;
    waits.insert(waits.end(), sender.waits_ms.begin(), sender.waits_ms.end());
  }
  std::ranges::sort(waits);
  fmt::print(stderr,
             "ledger: votes took {:.1f} ms median, {:.1f} p99, {:.0f} at most; {} records were copied\n",
             waits.at(waits.size() / 2), waits[waits.size() * 99 / 100], waits.back(),
             seats.front().voter.status().copied_records);
  figures.at_most("ledger_voter_cpu_us_per_key", cpu_s * 1e6 / yeses(), 5);
  figures.at_least("ledger_keys_per_s_at_one_voter", yeses() / load.seconds / load.seats, 300'000);
  figures.at_most("ledger_wrong_votes", wrong_votes, 0);
}

}  // namespace seawall::bench
