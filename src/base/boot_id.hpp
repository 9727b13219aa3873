#pragma once

#include <fstream>
#include <string>

namespace seawall {

/// Names this boot of the machine. Empty if the kernel does not say.
inline std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace seawall
