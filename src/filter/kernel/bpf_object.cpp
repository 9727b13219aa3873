#include "filter/kernel/bpf_object.hpp"

#include <bpf/libbpf.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>

#include "base/error.hpp"

namespace seawall::filter {
namespace {

/// libbpf's warnings hold the verifier's log and the drivers' reasons.
int log_warning(libbpf_print_level level, const char* format, va_list arguments) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || ::vasprintf(&text, format, arguments) < 0) return 0;
  const std::string_view message = text;
  spdlog::warn("{}", message.substr(0, message.find_last_not_of('\n') + 1));
  std::free(text);
  return 0;
}

bpf_object* open_image(std::string_view image) {
  libbpf_set_print(log_warning);
  bpf_object_open_opts options;
  clear_options(options);
  options.object_name = "seawall";
  bpf_object* object = bpf_object__open_mem(image.data(), image.size(), &options);
  check_errno(object == nullptr ? -1 : 0, "read the XDP program");
  return object;
}

}  // namespace

BpfObject::BpfObject(std::string_view image, std::initializer_list<MapSize> sizes,
                     std::initializer_list<InnerMap> inner_maps)
    : object_(open_image(image), bpf_object__close) {
  for (const MapSize& size : sizes) {
    check_errno(
        bpf_map__set_max_entries(bpf_object__find_map_by_name(object_.get(), size.name), size.entries),
        "size a BPF map");
  }
  for (const InnerMap& inner : inner_maps) {
    // libbpf closes the descriptor that it is given.
    check_errno(
        bpf_map__set_inner_map_fd(bpf_object__find_map_by_name(object_.get(), inner.outer), ::dup(inner.fd)),
        "describe a BPF map");
  }
  const int error = -bpf_object__load(object_.get());
  if (error != 0) throw_load_error(error);
}

void throw_load_error(int error) {
  const char* remedy = "it needs Linux 6.1 or later, with BPF";
  if (error == EPERM) remedy = "run as root, or with CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN";
  if (error == ENOMEM || error == E2BIG) remedy = "add memory, or lower filter.flows and the rules' capacity";
  throw Error("cannot load the XDP program: {}: {}", std::generic_category().message(error), remedy);
}

int BpfObject::map(const char* name) const {
  return check_errno(bpf_object__find_map_fd_by_name(object_.get(), name), "find a BPF map");
}

int BpfObject::program(const char* name) const {
  return check_errno(bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name)),
                     "find a BPF program");
}

}  // namespace seawall::filter
