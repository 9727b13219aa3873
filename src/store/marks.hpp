// A mark as it is sent and stored.
#pragma once

#include "store/store.pb.h"
#include "store/witnesses.hpp"

namespace seawall::store {

inline Mark from_wire(const wire::Mark& mark) {
  return {{mark.term()}, {mark.log_term(), mark.log_index()}};
}

inline wire::Mark to_wire(Mark mark) {
  wire::Mark message;
  message.set_term(mark.term.value);
  message.set_log_term(mark.log.term);
  message.set_log_index(mark.log.index);
  return message;
}

}  // namespace seawall::store
