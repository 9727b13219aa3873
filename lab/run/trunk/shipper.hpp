// A lane's end of the trunk. It puts as many packets into each datagram as the path's MTU allows.
#pragma once

#include "lab/run/trunk/datagrams.hpp"
#include "lab/world/wire/batch.hpp"
#include "lab/world/wire/trunk_end.hpp"

namespace seawall::lab::run {

class Shipper final : public world::TrunkEnd {
 public:
  /// Packets for a machine are dropped unless `is_there`.
  Shipper(Datagrams datagrams, size_t machines, std::function<bool(int machine)> is_there)
      : datagrams_(std::move(datagrams)), is_there_(std::move(is_there)), batches_(machines) {}

  void ship(int machine, world::Port to, ByteView packet) override;
  void flush() override;
  [[nodiscard]] int descriptor() const override { return datagrams_.descriptor(); }
  void receive(const std::function<void(ByteView batch)>& take) override;

 private:
  void send(int machine);

  Datagrams datagrams_;
  std::function<bool(int machine)> is_there_;
  std::vector<world::Batch> batches_;  // by machine
};

}  // namespace seawall::lab::run
