#pragma once

#include <mutex>
#include <vector>

namespace seawall {

/// A lock for a fixed set of readers. Each has a mutex in a cache line of its own, so readers never touch
/// each other's memory, and a writer takes them all.
class ReadMostlyMutex {
 public:
  explicit ReadMostlyMutex(size_t readers) : readers_(readers) {}

  std::mutex& for_reader(size_t index) { return readers_[index].mutex; }
  void lock() {
    for (Reader& reader : readers_) reader.mutex.lock();
  }
  void unlock() {
    for (size_t index = readers_.size(); index > 0; --index) readers_[index - 1].mutex.unlock();
  }

 private:
  struct alignas(128) Reader {
    std::mutex mutex;
  };

  std::vector<Reader> readers_;
};

}  // namespace seawall
