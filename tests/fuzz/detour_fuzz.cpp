// A worker's pipes, while another gateway sends any frames.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "detour/pipes.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace seawall::detour;
  FuzzedDataProvider input(data, size);
  Pipes pipes(0);
  std::vector<std::unique_ptr<Pipe>> open;
  open.push_back(pipes.open(0, {}));
  std::string buffer(kWindowBytes + 1, 'x');
  for (int step = 0; step < 32 && input.remaining_bytes() > 0; ++step) {
    wire::Frames frames;
    wire::Frame& frame = *frames.add_frames();
    frame.set_pipe(input.ConsumeIntegralInRange(0, 3));
    if (input.ConsumeBool()) frame.mutable_opening();
    frame.set_offset(input.ConsumeIntegral<std::uint8_t>() << 12);
    frame.set_data(std::string(input.ConsumeIntegralInRange(0, 80) << 12, 'd'));
    frame.set_consumed(input.ConsumeBool() ? input.ConsumeIntegral<std::uint64_t>() : 0);
    frame.set_closed(input.ConsumeBool());
    wire::Parcel parcel;
    parcel.set_for_host(input.ConsumeBool());
    parcel.set_frames(input.ConsumeBool() ? input.ConsumeRandomLengthString() : frames.SerializeAsString());
    pipes.receive(parcel,
                  [&](std::unique_ptr<Pipe> pipe, const wire::Opening&) { open.push_back(std::move(pipe)); });
    std::unique_ptr<Pipe>& pipe = open[input.ConsumeIntegralInRange<size_t>(0, open.size() - 1)];
    if (input.ConsumeBool()) pipe.reset();
    if (pipe && (pipe->read(buffer) > kWindowBytes || pipe->write(buffer) > kWindowBytes)) std::abort();
    pipes.take_parcels();
  }
  return 0;
}
