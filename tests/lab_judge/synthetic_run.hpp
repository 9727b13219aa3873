// The history of a run on many machines and of any size, with one fault of each kind planted where the seed
// says. Each request's records follow from its number, so every machine's history can be made by itself.
#pragma once

#include <functional>
#include <map>

#include "base/random.hpp"
#include "lab/history/history.hpp"

namespace seawall::lab::test {

class SyntheticRun {
 public:
  using Add = std::function<void(const history::Record&)>;

  /// Machines are numbered in this order.
  struct Shape {
    int clients = 15;
    int applications = 6;
    int sites = 12;
    std::uint64_t rps = 300'000;
    std::uint64_t connections = 4'000'000;
    int seconds = 300;
  };

  SyntheticRun(Shape shape, std::uint64_t seed) : shape_(shape), seed_(seed) {
    Random random(seed, "faults");
    for (std::uint64_t& request : planted_)
      request = shape.connections + random.below(requests() - 2 * shape.connections);
  }

  [[nodiscard]] std::uint64_t requests() const { return shape_.rps * shape_.seconds; }
  [[nodiscard]] int machines() const { return shape_.clients + shape_.applications + shape_.sites; }

  /// Each kind of violation that the judge must find, with the request that it must name.
  [[nodiscard]] std::map<std::string, std::uint64_t> planted() const {
    return {{"duplicate", planted_[duplicate]},
            {"lost request", planted_[lost]},
            {"wrong answer", planted_[wrong]},
            {"changed request", planted_[changed]},
            {"refused but received", planted_[refused]},
            {"needless refusal", planted_[refused]},
            {"over the cap", kBurstRequest}};
  }

  void record(int machine, const Add& add) const {
    const Machine own{machine, add};
    record_run(own);
    if (machine < shape_.clients) return record_clients(own);
    if (machine < shape_.clients + shape_.applications)
      return record_application(own, machine - shape_.clients);
    record_sites(own, machine - shape_.clients - shape_.applications);
  }

 private:
  enum Fault : std::uint8_t { duplicate, lost, wrong, changed, refused, faults };
  static constexpr int kOrigins = 3;
  static constexpr int kSites = 60;
  static constexpr std::uint64_t kBurstRequest = 3'000'000'000'000;
  static constexpr std::uint32_t kRequestBytes = 500;

  struct Machine {
    int number;
    const Add& add;

    /// Each has a clock of its own.
    [[nodiscard]] Instant at(double seconds) const {
      return Instant() + 1000s + number * 1h + from_seconds(seconds);
    }
  };

  struct Facts {
    std::uint64_t id, connection, position, hash, nonce;
    double due_s, reached_s, received_s, answered_s;
    std::uint32_t body_bytes;
  };

  [[nodiscard]] Facts facts_of(std::uint64_t id) const {
    Random random((seed_ << 40) + id);
    const double due_s = (id + random.uniform(0, 1)) / shape_.rps;
    const double reached_s = due_s + random.uniform(0.005, 0.02);
    const double received_s = reached_s + random.uniform(0.1, 0.11);
    return {id,
            id % shape_.connections,
            id / shape_.connections,
            random(),
            random() | 1,
            due_s,
            reached_s,
            received_s,
            received_s + 0.02 + 0.001 / random.uniform(0.0005, 1),
            static_cast<std::uint32_t>(random.below(4000))};
  }

  [[nodiscard]] int witness_of(std::uint64_t connection) const {
    return static_cast<int>(connection % shape_.clients);
  }
  static Endpoint client_of(std::uint64_t connection) {
    return {IpAddress::from_v4(0xf0000000 + connection), 40000};
  }
  /// Not in step with the clients' machines.
  static int spread(std::uint64_t connection, int over) {
    return static_cast<int>((connection * 0x9e3779b97f4a7c15 >> 32) % over);
  }

  void record_run(const Machine& own) const {
    history::Setup setup{.scenario = "synthetic",
                         .seed = seed_,
                         .duration_s = static_cast<double>(shape_.seconds),
                         .controllers = 3,
                         .machines = machines(),
                         .machine = own.number,
                         .witnesses = shape_.clients};
    setup.sites.resize(kSites, {"site", 1e9, 1e6});
    setup.origins.resize(kOrigins, {"origin", 0.5 * shape_.rps, 1});
    own.add(setup);
    if (own.number > 0) return own.add(history::ClockReading{own.at(0), -own.number * 1h, 100us});

    own.add(history::Milestone{own.at(0), history::Phase::zero});
    own.add(history::Fault{own.at(shape_.seconds / 2.0), history::Action::shift});
    own.add(history::Milestone{own.at(shape_.seconds), history::Phase::end});
    own.add(history::Milestone{own.at(shape_.seconds + 5), history::Phase::finished});
    for (int site = 0; site < kSites; ++site) {
      own.add(history::Announcement{.at = own.at(-10), .site = site, .announced = true});
      for (int second = 1; second <= shape_.seconds; ++second)
        own.add(history::SiteLoad{.at = own.at(second), .span = 1s, .site = site});
    }
  }

  /// In order, for the connections that `wanted` picks.
  template <class Wanted, class Visit>
  void for_each_request(const Wanted& wanted, const Visit& visit) const {
    std::vector<std::uint64_t> connections;
    for (std::uint64_t connection = 0; connection < shape_.connections; ++connection) {
      if (wanted(connection)) connections.push_back(connection);
    }
    for (std::uint64_t first = 0; first < requests(); first += shape_.connections) {
      for (const std::uint64_t connection : connections) {
        if (first + connection < requests()) visit(facts_of(first + connection));
      }
    }
  }

  void record_clients(const Machine& own) const {
    for_each_request(
        [&](std::uint64_t connection) { return witness_of(connection) == own.number; },
        [&](const Facts& facts) {
          own.add(history::Request{.at = own.at(facts.due_s),
                                   .late = 300us,
                                   .id = facts.id,
                                   .hash = facts.hash,
                                   .keyed = true,
                                   .network = spread(facts.connection, 5000),
                                   .direct = 40ms});
          history::Attempt attempt{.at = own.at(facts.answered_s),
                                   .sent = own.at(facts.due_s + 0.0003),
                                   .request = facts.id,
                                   .connection = facts.connection,
                                   .position = static_cast<int>(facts.position),
                                   .new_connection = facts.position == 0,
                                   .status = 200,
                                   .retry_after = facts.id == planted_[refused],
                                   .answer_for = facts.hash,
                                   .nonce = facts.nonce,
                                   .body_bytes = facts.body_bytes};
          if (facts.id == planted_[wrong]) attempt.nonce += 2;
          if (facts.id == planted_[changed]) ++attempt.answer_for;
          if (facts.id == planted_[refused]) std::tie(attempt.status, attempt.nonce) = std::pair(503, 0);
          own.add(attempt);
          if (facts.position > 0) return;
          own.add(history::Connection{own.at(shape_.seconds + 4), own.at(facts.due_s), own.at(facts.due_s),
                                      facts.connection, client_of(facts.connection), history::Ending::closed,
                                      kRequestBytes});
        });
  }

  void record_application(const Machine& own, int index) const {
    const auto receipt_of = [&](const Facts& facts) {
      return history::Receipt{.at = own.at(facts.received_s),
                              .origin = index % kOrigins,
                              .sender = history::Sender::client,
                              .request = facts.id,
                              .hash = facts.hash + (facts.id == planted_[changed] ? 1 : 0),
                              .nonce = facts.nonce,
                              .status = 200,
                              .body_bytes = facts.body_bytes,
                              .service = from_seconds(facts.answered_s - facts.received_s - 0.02),
                              .gateway = index % kOrigins,
                              .client_machine = witness_of(facts.connection)};
    };
    const auto is_here = [&](std::uint64_t connection) {
      return spread(connection, shape_.applications) == index;
    };
    for_each_request(is_here, [&](const Facts& facts) {
      if (facts.id != planted_[lost]) own.add(receipt_of(facts));
    });
    const Facts repeated = facts_of(planted_[duplicate]);
    if ((spread(repeated.connection, shape_.applications) + 1) % shape_.applications == index)
      own.add(receipt_of(repeated));

    // Over the cap only when the first origin's machines are taken together.
    for (std::uint64_t count = 0; index % kOrigins == 0 && count < shape_.rps * 3 / 4 / shape_.applications;
         ++count)
      own.add(history::Receipt{.at = own.at(1.5), .request = kBurstRequest});
  }

  /// Each request takes two packets. The shift moves a fifth of the connections to the next site.
  void record_sites(const Machine& own, int index) const {
    for_each_request([&](std::uint64_t connection) { return spread(connection, shape_.sites) == index; },
                     [&](const Facts& facts) {
                       const bool moved = facts.connection % 5 == 0 && facts.reached_s > shape_.seconds / 2.0;
                       history::ClientPacket packet{
                           .at = own.at(facts.reached_s),
                           .client = client_of(facts.connection),
                           .site = (spread(facts.connection, kSites) + (moved ? 1 : 0)) % kSites,
                           .bytes = kRequestBytes / 2,
                           .client_machine = witness_of(facts.connection)};
                       packet.sequence = facts.connection * 0x9e3779b9 + facts.position * kRequestBytes;
                       packet.acknowledgement = facts.hash;
                       own.add(packet);
                       packet.at += 20us;
                       packet.sequence += packet.bytes;
                       own.add(packet);
                     });
  }

  Shape shape_;
  std::uint64_t seed_;
  std::array<std::uint64_t, faults> planted_{};
};

}  // namespace seawall::lab::test
