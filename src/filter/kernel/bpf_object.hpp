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

/// Throws Error with the remedy.
[[noreturn]] void throw_load_error(int error);

class BpfObject {
 public:
  struct MapSize {
    const char* name;
    std::uint32_t entries;
  };

  /// A map that stands for what a map of maps will hold.
  struct InnerMap {
    const char* outer;
    int fd;
  };

  /// Loads it. Throws Error with the remedy.
  BpfObject(std::string_view image, std::initializer_list<MapSize> sizes,
            std::initializer_list<InnerMap> inner_maps = {});

  /// Descriptors that last as long as this does. The map ".bss" holds the global variables.
  [[nodiscard]] int map(const char* name) const;
  [[nodiscard]] int program(const char* name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace seawall::filter
