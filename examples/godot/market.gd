# Plays the market with no window, and prints each outcome and each change until Ctrl-C:
#   godot3-server --path examples/godot --script market.gd --data=DIR --claim=7 --claim=8
extends SceneTree

var game = preload("murmuration.gd").new()


func _initialize():
	var plots = []
	for argument in OS.get_cmdline_args():
		if argument.begins_with("--data="):
			game.data_dir = argument.trim_prefix("--data=")
		elif argument.begins_with("--claim=") and argument.trim_prefix("--claim=").is_valid_integer():
			plots.append(int(argument.trim_prefix("--claim=")))
	if not game.data_dir.is_abs_path() or not File.new().file_exists(game.data_dir.plus_file("api-token")):
		printerr("Give --data= the absolute path of a data directory in which a daemon has run.")
		quit(2)
		game.free()
		return
	game.connect("loaded", self, "_on_loaded")
	game.connect("changed", self, "_on_changed")
	game.connect("news", self, "_on_news")
	root.add_child(game)
	yield(game, "loaded")
	for plot in plots:
		var outcome = yield(game.play(["claim", plot]), "completed")
		_say("outcome", [plot, outcome])


func _on_loaded():
	_say("state", game.state)


func _on_changed(field, row, value):
	_say("changed", [field, row, value])


func _on_news(line):
	if line.type == "told":
		_say("told", line.value)
	elif line.type == "gap":
		_say("gap", line.reason)


func _say(what, value):
	print(what, " ", JSON.print(value))
