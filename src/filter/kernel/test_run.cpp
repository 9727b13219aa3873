#include "filter/kernel/test_run.hpp"

#include <bpf/bpf.h>

#include "base/error.hpp"
#include "filter/kernel/bpf_object.hpp"

namespace seawall::filter {

TestRun test_run(int program, ByteView frame, int repeats) {
  Bytes output(frame.size());
  bpf_test_run_opts options;
  clear_options(options);
  options.data_in = frame.data();
  options.data_out = output.data();
  options.data_size_in = options.data_size_out = frame.size();
  options.repeat = repeats;
  check_errno(bpf_prog_test_run_opts(program, &options), "run the XDP program on a frame");
  output.resize(options.data_size_out);
  return {options.retval, std::move(output)};
}

}  // namespace seawall::filter
