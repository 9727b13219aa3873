// What it costs a gateway to stream the flow directory at full size, which the lab scales down.
#pragma once

namespace seawall::bench {

struct DirectoryCost {
  double cores = 0;
  double mbit_s = 0;  ///< Of payloads.
};

/// One real publisher, and a real session with each machine over loopback.
DirectoryCost stream_directory(int sites, int machines);

}  // namespace seawall::bench
