#include "steering/site/sflow.hpp"

#include <boost/endian/conversion.hpp>

namespace seawall::steering {
namespace {

constexpr std::uint32_t kVersion = 5;
constexpr std::uint32_t kIpv4Agent = 1;
constexpr std::uint32_t kIpv6Agent = 2;
constexpr std::uint32_t kCounterSample = 2;
constexpr std::uint32_t kExpandedCounterSample = 4;
constexpr std::uint32_t kGenericInterface = 1;

/// Takes XDR fields off the front of a message. Past the end it gives zeros, and remembers.
class Reader {
 public:
  Reader(ByteView bytes, bool& cut_short) : rest_(bytes), cut_short_(cut_short) {}

  Reader take(size_t count) {
    cut_short_ = cut_short_ || count > rest_.size();
    count = std::min(count, rest_.size());
    return {std::exchange(rest_, rest_.subspan(count)).first(count), cut_short_};
  }

  std::uint32_t word() {
    const ByteView bytes = take(4).rest_;
    return bytes.size() == 4 ? boost::endian::load_big_u32(bytes.data()) : 0;
  }

  /// Reads a count, and that many items with a type and a length.
  template <class Visit>
  void for_each_item(Visit visit) {
    for (std::uint32_t left = word(); left > 0 && !cut_short_; --left) {
      const std::uint32_t type = word();
      visit(type, take(word()));
    }
  }

 private:
  ByteView rest_;
  bool& cut_short_;
};

Sent read_interface(Reader record, std::uint32_t sequence) {
  constexpr size_t kBytesBeforeUnicastOut = 48;
  Sent port{.interface_index = record.word(), .sequence = sequence};
  record.take(4);  // The type.
  port.speed_bps = std::uint64_t{record.word()} << 32;
  port.speed_bps |= record.word();
  record.take(kBytesBeforeUnicastOut);
  port.packets = record.word();
  record.take(8);  // Multicast and broadcast.
  port.discards = record.word();
  return port;
}

}  // namespace

std::vector<Sent> parse_sflow(ByteView datagram) {
  bool cut_short = false;
  Reader reader(datagram, cut_short);
  std::vector<Sent> ports;
  if (reader.word() != kVersion) return ports;
  const std::uint32_t agent = reader.word();
  reader.take(agent == kIpv4Agent ? 4 : agent == kIpv6Agent ? 16 : 0);  // It may have no address.
  reader.take(12);  // Sub-agent, sequence number and uptime.
  reader.for_each_item([&](std::uint32_t sample_type, Reader sample) {
    if (sample_type != kCounterSample && sample_type != kExpandedCounterSample) return;
    const std::uint32_t sequence = sample.word();
    sample.take(sample_type == kCounterSample ? 4 : 8);  // The source.
    sample.for_each_item([&](std::uint32_t record_type, Reader record) {
      if (record_type == kGenericInterface) ports.push_back(read_interface(record, sequence));
    });
  });
  if (cut_short) ports.clear();
  return ports;
}

}  // namespace seawall::steering
