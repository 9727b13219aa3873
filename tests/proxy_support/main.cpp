// A worker process for the proxy's tests, which need no other part of `seawall`.
#include "proxy/worker/worker.hpp"

int main() {
  seawall::proxy::run_worker_process();
}
