// Epochs and marks as they are sent and stored.
#pragma once

#include "store/store.pb.h"
#include "store/witnesses.hpp"

namespace seawall::store {

inline Epoch from_wire(const wire::Epoch& epoch) {
  return {epoch.founded_ms(), epoch.resumed_ms(), {epoch.by()}, epoch.is_forced(), epoch.follows_forcing()};
}

inline wire::Epoch to_wire(Epoch epoch) {
  wire::Epoch message;
  message.set_founded_ms(epoch.founded_ms);
  message.set_resumed_ms(epoch.resumed_ms);
  message.set_by(epoch.by.value);
  message.set_is_forced(epoch.is_forced);
  message.set_follows_forcing(epoch.follows_forcing);
  return message;
}

inline Mark from_wire(const wire::Mark& mark) {
  return {from_wire(mark.epoch()), {mark.term()}, {mark.log_term(), mark.log_index()}};
}

inline wire::Mark to_wire(Mark mark) {
  wire::Mark message;
  *message.mutable_epoch() = to_wire(mark.epoch);
  message.set_term(mark.term.value);
  message.set_log_term(mark.log.term);
  message.set_log_index(mark.log.index);
  return message;
}

}  // namespace seawall::store
