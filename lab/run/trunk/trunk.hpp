// Joins the lab's machines. Each sends the others the packets that are bound for their devices, and ten times
// a second what its sites announce. Each makes the flood of its own sites, so no flood packet crosses.
// Nothing but that report is sent to an address until a lab with the same run has answered from it.
//
// Packets go from lane to lane. A control message is a kind, and then that kind's fields in network order.
#pragma once

#include <deque>

#include "lab/run/trunk/absences.hpp"
#include "lab/run/trunk/shipper.hpp"
#include "lab/run/trunk/transfer.hpp"

namespace seawall::lab::run {

class Trunk {
 public:
  /// `description` is whatever must be the same on all machines. The references must outlive this.
  Trunk(TrunkSockets sockets, const world::Layout& layout, std::string_view description, Instant zero,
        history::Recorder& recorder);

  /// The first machine offers it from now on, and any other fetches it.
  void share_mesh_directory();

  void connect(world::World& world);
  [[nodiscard]] world::TrunkEnds ends();
  void tick(world::World& world, Instant now);

  /// Time zero, as the first machine has it.
  [[nodiscard]] Instant zero();
  void finish() { finished_ = true; }
  /// Whether every other machine has finished or fallen silent.
  [[nodiscard]] bool others_are_finished(Instant now);

 private:
  enum class Kind : std::uint8_t { report, clock };

  struct Peer {
    std::atomic<Instant> heard{};
    std::atomic<bool> finished = false;
    std::atomic<std::uint64_t> newest_report = 0;
  };

  void receive_until(const std::stop_token& stop, world::World& world);
  void handle(int machine, ByteView message, world::World& world);
  void handle_report(int machine, ByteView fields, world::World& world);
  void handle_clock(ByteView fields);

  TrunkSockets sockets_;
  const world::Layout& layout_;
  history::Recorder& recorder_;
  std::uint64_t fingerprint_;
  std::vector<Peer> peers_;
  Absences absences_;
  Datagrams control_{sockets_, kControlSocket, fingerprint_};
  std::deque<Shipper> shippers_;
  bool finished_ = false;
  Instant next_reading_;

  std::mutex clock_mutex_;
  Instant zero_;
  std::optional<history::ClockReading> best_reading_;

  Transfer transfer_{sockets_, fingerprint_};
  int edits_offered_ = 0;
  std::jthread receiver_;
};

}  // namespace seawall::lab::run
