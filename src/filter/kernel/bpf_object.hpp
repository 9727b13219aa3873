// A BPF object file that is built into this program, and its life in the kernel.
#pragma once

#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <memory>
#include <string_view>

struct bpf_object;

namespace seawall::filter {

/// libbpf insists that even the padding of its option structs is zero.
template <class Options>
void clear_options(Options& options) {
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
}

class BpfObject {
 public:
  struct MapSize {
    const char* name;
    std::uint32_t entries;
  };

  /// Loads it. Throws Error with the remedy.
  BpfObject(std::string_view image, std::initializer_list<MapSize> sizes);

  /// Descriptors that last as long as this does. The map ".bss" holds the global variables.
  [[nodiscard]] int map(const char* name) const;
  [[nodiscard]] int program(const char* name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace seawall::filter
