// Runs an XDP program on a frame in memory, with BPF_PROG_TEST_RUN. Nothing is sent.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace seawall::filter {

struct TestRun {
  std::uint32_t action = 0;  ///< Such as XDP_DROP.
  Bytes frame;               ///< As the program left it.
};

/// The frame seems to arrive on the loopback interface. It must hold an Ethernet header.
TestRun test_run(int program, ByteView frame, int repeats = 1);

}  // namespace seawall::filter
