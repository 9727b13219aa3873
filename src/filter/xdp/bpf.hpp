// What a BPF program in C++ needs of libbpf's bpf_helpers.h, which does not compile as C++.
#pragma once

#include <linux/bpf.h>

/// The kernel rejects type information with C++ members in it, so maps are declared by size.
#define SEAWALL_MAP(name, kind, entries, flags, key_bytes, value_bytes) \
  struct {                                                              \
    int (*type)[kind];                                                  \
    int (*max_entries)[entries];                                        \
    int (*map_flags)[flags];                                            \
    int (*key_size)[key_bytes];                                         \
    int (*value_size)[value_bytes];                                     \
  }(name) __attribute__((section(".maps"), used))

namespace seawall::bpf {

template <long kHelper, class Result = long, class... Arguments>
[[gnu::always_inline]] inline Result call(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(kHelper)(arguments...);
}

template <class Value, class Key>
[[gnu::always_inline]] inline Value* lookup(void* map, Key key) {
  return call<BPF_FUNC_map_lookup_elem, Value*>(map, &key);
}

}  // namespace seawall::bpf
