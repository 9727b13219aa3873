#include "base/thread_pool.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace seawall {

ThreadPool::ThreadPool(Loop& loop, size_t thread_count)
    : loop_(loop), pool_(std::make_unique<asio::thread_pool>(thread_count)) {}

ThreadPool::~ThreadPool() = default;

void ThreadPool::start(std::function<void()> task) {
  asio::post(*pool_, std::move(task));
}

}  // namespace seawall
